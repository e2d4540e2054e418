# The old voters recovered beside those that a reseating had chosen

**Mended.** One `recover --accept-loss` gave a shard two owners with two ledgers, if links failed at the wrong moment. No release had reseating.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

In the simulator. All three founders had lost their disks and were named. North-2 had the log, won their votes and chose new voters. It was then cut off with the witness, and the two went on.
North-1 and south-1, a majority of the founders, recovered the empty log.

## Cause

Whoever votes for a [reseating](the-longest-log-is-no-voters.md) counts as having lost its data, so that the old voters need an operator. But the operator's permission was still in force, and it counts such voters.
`reseat.pml` let the old voters go on only if they were vouched for.

## Fix

A replica that has voted for a reseating neither stands nor votes in a recovery of an earlier log, until it is given a new permission. It may still vote for another reseating.

That was [forgotten too easily](a-reseating-is-forgotten.md) at first.

## Test

`TestTheOldVotersDoNotRecoverBesideTheNew`, and `reseat.pml` with `NO_SUPERSEDING`.

## Cost

If the candidate dies half way, the old voters reseat the shard themselves, or wait for the command to be run again.
