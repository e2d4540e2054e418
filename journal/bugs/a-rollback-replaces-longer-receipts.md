# Nodes that were rolled back replaced the stores' longer receipts

**Mended.** After every disk was put back to a snapshot, the archive stopped showing the lost bets within seconds, and nobody was told.

## How it showed
An independent test of the operator's tools started every node from a snapshot that was 20 bets old. `verify` then called both stores good, and `restore` exited 0 without those bets.

## Cause
A node compared a new receipt only with the last of the same boot.

## Fix
Before its first receipt, a node reads the one in the store, and replaces it only if that one's end is on its own log. Otherwise it leaves it, writes under the next number, and says so in its status.
`status` then exits 1, and `HomewardLedgerWentBack` pages. So with an archive, a rollback of every site no longer goes unnoticed. The old receipt is the only state: the alarm outlives restarts, and ends when it is moved.

Refusing to write any receipt would have been simpler, but the bets taken after the rollback need an archive too.

Receipts are also read back now. A store that dropped every upload had still been called whole through the present.

An independent test broke the first version twice. A store that said `SlowDown` for 25 s had its receipts taken for rotten, and replaced. One that took no upload raised no alarm, since receipts were compared only just before a write.
A receipt that will not read is now passed over until two of the node's own have read back beside it, and the comparison waits only for an owner's word.

## Test
`TestAStoreInTroubleHidesNoRollback`, `TestAReceiptOfALostLogIsNeverReplaced`, `TestAReceiptOfEntriesThatHaveSinceBeenEvictedIsReplaced`, `TestNoTimePassesOnAReceiptThatTheStoreDropped` and `TestALedgerThatIsBehindItsArchiveIsNotCalledSafe`.

## Cost
One more request for each replica every 15 s. The cluster does not halt by itself, since no bet may wait for a store.
