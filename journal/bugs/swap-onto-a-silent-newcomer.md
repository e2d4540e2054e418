# A swap could leave bets on one region's voters alone

**Mended.** After a swap onto a node that had gone silent, the loss of the other region left only `recover --accept-loss`.

## How it showed
In the simulator, with the newcomer cut off within 5 to 15 ms of being made a voter, and then drained.

## Cause
The witness trimmed entries because the leaver had them, and the newcomer was made a voter while it still lacked some. A swap waits for its newcomer, but not for one that is silent and no longer wanted.

## Fix
Once a learner is ready, the owner stops the witness's trimming, and makes the learner a voter only when it has all that was committed by then (`mayPromote` in `core/shard/members.go`).
From there on the newcomer counts for trimming. So a swap may end at any time, and a newcomer that goes silent is like any other silent voter.

To end such a swap backwards was considered. It needs a new kind of change, which older nodes would misread.

## Test
`TestASwapOntoASilentNewcomerLeavesEveryBetInTwoSites` cuts the newcomer off at 26 moments in each of two layouts. Four failed. [newcomer.pml](../../model/newcomer.pml) finds it with `NO_STOPPING`.
`TestANewOwnerWithALearnerStopsTrimmingUntilItsGrantCommits` covers a change of owner meanwhile.

## Cost
A swap takes up to one more round trip. For that time the witness is sent entries that it would have skipped.
