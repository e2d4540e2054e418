# A dead newcomer blocks the election after a power cut

**Mended.** The wait is now for good only if the silent newcomers are enough to have run the shard by themselves, and otherwise for 2 s. That tells this bug from the script `old-voters-wait-for-the-new`, which still elects nobody. With fewer newcomers, some old voter was in every majority, so the wait protected nothing that old disks in every site would not lose anyway. The tests are `TestADeadNewcomerLetsTheVotersElectAfterAPowerCut`, `TestWhatAnElectionByEveryoneWaitsForAmongNewcomers`.

The rest of this page is from while it was open. Every voter is up and intact, but the shards that were moving to a dead node have no owner. Start that node, or run the `recover --without` that `status` gives. Nothing is lost.

## How it showed
A tester of the core found it with real nodes. A node that was being added died while it was a learner. Later the power was cut.

## Cause
Before an election by everyone, a candidate must hear from every node that placement wants, in case the shard has moved there (`mayHaveMoved`). That wait has no end.

## Fix
None. We built one, and undid it: after 2 s, an election by everyone went on without silent nodes that are no voters. That cured the tester's case.
It is also safe under the faults that are covered: [members.pml](../../model/members.pml) holds with `NO_ASKING`, for three swaps in 1+1+1 and one in 2+2+1.

But it started a second ledger in the script `old-voters-wait-for-the-new`. There every old voter is put back to a snapshot from before the move ended, while the new voters are cut off.
No rule can tell that from this bug: in both, the voters have the same disks and hear the same messages. Old disks in several sites are not covered, but an operator who restores all the snapshots makes them.
We keep the wait, since one command ends it, and a second ledger would lose answered bets.

## Test
`TestADeadNewcomerLetsTheVotersElectAfterAPowerCut` is expected to fail. It first checks that the advice of `status` works, and loses nothing.

## Cost
None.
