# `recover --accept-loss` elected old voters beside new ones that were only out of reach

**Mended.** A shard got two owners and two ledgers, and `status` had advised the command.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

By reading, and then in the simulator. North-2 had replaced north-1, by a swap or by a [reseating](the-longest-log-is-no-voters.md). North-2 and the witness were cut off from the other nodes
and from the operator, and took bets. North-1 was on a disk from before, and south-1 had lost its own. Those two were most of the founders, and the command had them elect an owner.

## Cause

With loss accepted, a majority of voters may elect an owner although they have lost their data. But those are the very voters that may have forgotten a change of members. A reseating
needs the silent nodes to be too few to fill most seats, for that reason. An ordinary recovery did not.

## Fix

The command now refuses in the same case: if only voters that have lost their data complete a majority, and the silent nodes could be a majority of other voters. `status` says so.
A recovery by a majority that has its data needs no such rule, since every change of members has passed through one of them.

## Test

`TestALaterCommandDoesNotRecoverTheOldVotersBesideSilentNewOnes`, and for the way out `TestTheOldVotersAreRecoveredOnceASilentNodeIsBackEmpty`. In Spin, `reseat.pml` with `NO_FEW_SILENT`.

## Cost

If that many nodes are really dead, the operator must first start one of them with an empty disk, and until then the command recovers no shard. It cannot happen in a cluster that has no more nodes than a shard has voters.
The command keeps this rule, and the nodes do not, so an older program is not stopped.
