# After a recovery that was cut short, `recover` promised another log than the one that won

**Mended.** `recover --accept-loss` said that the log ended at entry 62, and kept 13. In a relative, shards stayed stopped while `status` repeated a command that had no effect.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

A tester of recoveries found both, with real nodes. North-2 has replaced north-1, takes 50 bets, and dies. A recovery goes on from an old log, and is cut short. North-2 then returns with everything.

- If that was a reseating, the next command counted north-2's log, and the old one won. All 50 bets were lost.
- If it was among former voters, the command saw a minority lost, and dropped `--accept-loss`. Nobody could win.

Another tester emptied the node that the command named. It was ahead in another shard, whose bets were lost.

## Cause

The log that was cut short has the latest epoch, so it wins or blocks every election. The command knew of it only if [its replica said so](a-cut-short-recovery-wins-later.md).
That replica speaks only of its own voters, and north-2 was none. A reseating also takes its own entry as committed, so it did not look cut short.

## Fix

Each replica says from which log a recovery began, if it has committed no grant of it. The command compares that with every other replica, voter or not (`cutShortWinner`).
If another is ahead, it needs `--accept-loss`, promises no more than the log from which the recovery began, and names the node to empty so as to keep the longer one.

To empty a node empties every shard. So the command advises that only if other nodes could supply all that it had, of each shard (`onlyCopyOn`). Otherwise it says not to.

A tester of this fix found that two nodes could each be emptied on the strength of the other, or a sound copy on the strength of a damaged one. Neither now counts
(`TestRecoverHasNobodyEmptyTwoNodesThatOnlySupplyEachOther`, `TestRecoverHasNobodyEmptyTheOnlySoundCopy`). [Two more of those finds](a-cut-short-recovery-is-misjudged.md) were mended later.

## Test

`TestAfterAReseatingThatWasCutShortRecoverPromisesOnlyTheLogThatWins`, `TestRecoverNamesALogThatWasCutShortToANodeThatIsNoneOfItsVoters` and `TestRecoverHasNobodyEmptyTheOnlyLedger`, in the simulator.
`TestRecoverHasNobodyEmptyANodeThatIsAheadInAnotherShard`.

## Cost

`Replica` has two new fields. No election changes. A node of an earlier release leaves them out, and is not seen.
If each of two nodes had the only copy of some shard's entries, no recovery kept both, until [one log could be set aside alone](a-cut-short-recovery-costs-other-shards.md).
