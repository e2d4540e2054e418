# The longest log was on a node that is no voter

**Mended.** After disks in two sites went bad around a swap, `recover --accept-loss` had no effect, or went on with an empty log, although a running node had the shard's newest entries.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

The simulator's [ruin](../../internal/lab/sim/ruin.go) plot, in about one seed of a hundred. North-2 has just replaced north-1, and loses its disk. So does south-1, or it never heard of the swap.
North-1 has the log, and knows that it has left. The others count it as a voter, and wait for its vote. A newcomer that has yet to be promoted blocked them likewise.
If their logs did not name that node at all, they did not wait, and gave up all that it had.

## Cause

Only a voter could stand, no node votes for a shorter log than its own, and a recovery could not change the voters.

## Fix

A recovery that accepts loss may now reseat the shard. If the voters have not used the permission within a second, the node with the best log asks the whole cluster for its votes.
It then writes an entry that names new voters, and recovers among those. No recovery goes on with a shorter log while another node could do that.

Two rules keep out a second ledger. The nodes that do not vote must be too few to be a majority of any set of voters, since nobody knows which set was the last. And each node that
does vote counts as having lost its data, so the old voters cannot go on without an operator, even if the candidate dies half way. `reseat.pml` (in `ccb1f64`) finds a second ledger without either.
It took [a third](old-voters-recover-beside-a-reseating.md), and the voters must [wait to hear of the better log](the-voters-outrun-a-reseating.md).

To have the node vote for a shorter log would have ended the wait too. But it would have given up entries that were there, and the node would then have set aside its whole disk.

The first version went wrong in 2 seeds of 10,000. The voters got the permission a moment before the node with the log, and went on without it. And `status` offered no recovery
when that node had retired, and so counted as lost too. `TestARecoveryWaitsForTheNodeWithTheLogToBePermitted` and `TestStatusOffersARecoveryFromANodeThatHasLeft` show those.

The same plot found a witness that led for ever in the middle of a swap, with too few voters that it could bring up to date. It now steps down.
And `status` said only to wait, while the witness waited to hear from a removed voter, or where `recover` would refuse. It now gives the cure or the reason.

## Test

`TestALogThatNoVoterHasIsRecovered`, `TestEmptyVotersLeaveARecoveryToANodeThatHasTheLog`, `TestAReseatingThatIsCutShortCanBeFinished` and `TestNoShardIsReseatedWhileThoseAwayCouldBeItsVoters`.
`TestDoingAsStatusSaysBringsEveryShardBack` no longer excuses any seed, and `HOMEWARD_RUINS=10000` has it play more. That found [one more bug](a-lost-removal-returns.md). Random seeds do not draw the plot.
For the rest, `TestAWitnessThatLeadsInASwapMakesWayForARecovery` and `TestStatusNamesANodeThatIsAheadOfTheVoters`.

## Cost

A request for a vote has a new value, and an entry may replace several voters at once, so it needs protocol 9. Before that is in force, `status` names the node and advises as it did.
So it does while the silent nodes could be a majority. Such a recovery takes about a second longer. If it is cut short, `recover --accept-loss` must be run again, even if the lost nodes have returned.
