# A recovery that was cut short gave up bets in a later one that said it would lose none

**Mended.** A plain `recover` dropped acknowledged bets that a remaining node had, after `status` had said "That loses no answered bet".

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

By reading, and then in the simulator. South is on an old log, and wins `recover --accept-loss` without North. The power fails before another node has its grant.
The operator then finds North's disk, and runs the command that `status` gives. South's log had the higher era, so it won, and North set its bets aside.

## Cause

A vote did not count if the voter had been through a recovery that the candidate had not. North had been through none. The earlier command had consent to give North up, but it never took effect, and the operator was told otherwise since.

## Fix

A log that ends in an era which may have lost entries, and has committed nothing of it, does not count the vote of a replica that has entries which it lacks (`outlook.outlasts`).
Its replica says so. `recover` then needs `--accept-loss`, says where that log ends, and names the node to empty so as to keep the longer one.

A tester of recoveries broke the first form of that rule in two ways, with real nodes. Both are mended:

- It asked only whether the replica had entries that this log lacks. Those may be what an earlier recovery gave up for good. To empty the node that it named then lost 50 acknowledged bets.
  The replica must now be ahead, by Raft's test of a vote, of the log from which the recovery began.
- It went by what the replica had committed, once the cluster had been through any recovery. An acknowledged bet can lie beyond a saved commit index, and was lost under "That loses no answered bet". It now goes by the log's end.

A recovery can take bets for up to a second before its commit index is saved. So the command says to empty that node only if its recovery took none.

That covered only the winner's own voters, and no reseating. See [the next page](a-cut-short-reseating-keeps-less.md).

## Test

`TestARecoveryThatWasCutShortGivesUpNothingWithoutConsent`, `TestARecoveryThatWasCutShortBringsBackNothingThatAnEarlierOneGaveUp` and `TestARecoveryThatWasCutShortGivesUpNoBetBeyondASavedCommitIndex`. `recover.pml` (in `ccb1f64`) has the rule, with `CUT_SHORT`. It has no vouching, so it applies the rule to every vote.

## Cost

A node that was given up, and returns before the recovery's grant is committed, may now leave the shard waiting for an operator. Nothing changes on the wire or on disk.
Two replicas that are both vouched for still count each other's votes, since the entries may be a deposed owner's, and an ordinary election must not stop for those.
