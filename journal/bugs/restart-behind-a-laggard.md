# A restart waited for a region that lagged

**Mended.** Every node was up, and no bet was taken for 27 to over 100 s.

## How it showed
In seven cells of the matrix: one region is starved or behind a thin link, and another node restarts.

## Cause
The entry that vouches for the restarted voter must commit without it, and so needed the laggard to catch up first.

## Fix
Once that entry is 2 s overdue, the owner gives up its epoch for a unanimous election, whose grant vouches for all that vote (`standAgainToVouch` in `core/shard/succession.go`). It tries once for each boot, and never during a swap.
That makes [the forgotten vote](forgotten-vote-for-an-outsider.md) easier to reach, so the two are checked together: in [outsider.pml](../../model/outsider.pml) any candidate may wait for everyone.

## Test
`TestARestartDoesNotWaitForALaggard`.

## Cost
One more election in that case.
