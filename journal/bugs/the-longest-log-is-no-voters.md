# The longest log is on a node that is no voter

**Open.** After disks in two sites go bad around a swap, `recover --accept-loss` may have no effect, although a running node has the shard's newest entries.

## How it showed

The simulator's [ruin](../../internal/lab/sim/ruin.go) plot, in about one seed of a hundred. North-2 has just replaced north-1, and loses its disk. So does south-1, or it never heard of the swap.
North-1 has the log, and knows that it has left. The others count it as a voter, and wait for its vote. A newcomer that has yet to be promoted blocks them likewise.

## Cause

Only a voter can stand, no node votes for a shorter log than its own, and no voter stands while a node that placement wants knows of later members.

## Fix

Only in part. `status` names the node and has its data folder copied. If no other shard needs it, it then advises stopping it and naming it, which gives up its entries.
That was enough in five of fifteen seeds. In the rest too few voters remain, or other shards need the node, and a backup must be restored.

To have that node vote for a shorter log would end the wait, but give up entries that are there, and it would then set aside its whole disk, with other shards' copies.
It should be elected instead. That needs a recovery that can change the members, which an older release could not follow.

The same plot found a witness that led for ever in the middle of a swap, with too few voters that it could bring up to date. That is mended: it steps down.
And `status` said only to wait, while the witness waited to hear from a removed voter before it asked for `--accept-loss`. That is mended too.
It also said only to wait where `recover` was needed and would refuse, as when the newest registry is on a newcomer that the others do not know. It now gives the reason.

## Test

`TestALogThatNoVoterHasIsRecovered`, which is expected to fail, `TestDoingAsStatusSaysBringsEveryShardBack`, `TestAWitnessThatLeadsInASwapMakesWayForARecovery` and `TestStatusNamesANodeThatIsAheadOfTheVoters`.

## Cost

Until it is mended, random seeds do not draw the plot. `HOMEWARD_RUINS=10000 go test ./internal/lab/sim -run DoingAsStatusSays` plays more of it.
