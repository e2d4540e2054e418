# Empty voters outran the node that had the log

**Mended.** `recover --accept-loss` gave up every bet of a shard, although a running node had the log and could have [reseated](the-longest-log-is-no-voters.md) it. It also misreported what was left. No release had reseating.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator. North-2 kept a shard for a while and gave it back. The founders then lost their disks, and the witness was dead or empty too. They elected an owner with an empty log within a round trip of the command.
The command had said that the log ended at entry 0. If the witness had survived, it called bets certainly gone that were then kept.

After a reseating that was cut short, `status` said only that `recover` would refuse, since neither region would remain. With every voter empty, it said to wait.

## Cause

A voter held back only for a node that had already reported both its log and its own permission, and it asks for that report only once it has the permission itself. Only the witness's rewind had made it wait.

A node hid from its status a former replica that no voter asked for. And everyone who votes for a reseating counts as having lost its data, so the command took them all for empty.

The simulator saw none of it. Its surveys left out the protocol, so they never counted on a reseating, and nothing held `recover` to what it had printed.

## Fix

For the first second after each `recover --accept-loss`, no replica stands while a running node has yet to report. None does while a node that could reseat the shard has a later log, permitted or not.

A node shows a former replica whose shard has been without an owner for the longest lease. Of two logs the survey believes that of the later era, since a former voter never drops what a recovery gave up.
A region remains if a node there answers, and has committed entries of a stopped shard. A former voter with a log asks for the recovery if the voters are all empty.

## Test

`TestEmptyVotersLeaveARecoveryToANodeThatHasTheLog`, `TestRecoverCountsTheLogOfANodeThatNoVoterAsks` and `TestAReseatingThatIsCutShortCanBeFinished`, which now do as `status` says, and `TestARecoveryWaitsForTheNodeWithTheLogToBePermitted`.
The ruin plot checks that *recover keeps what it says*. On real processes, `TestARecoveryGoesOnFromTheLogOfADrainedNode`.

## Cost

Such a recovery takes a round trip longer. If the node that is ahead misses the command, it must be run again.
