# The only detour between the regions is rested for up to 16 s

**Mended.** Funded bets that needed both regions waited meanwhile.

## How it showed

An independent check of recorded requests cut the regions apart, and paused the one witness five times for 0.7 s. The regions did without it for 1, 2, 4, 8 and 16 s.

## Cause

A relay that was late is rested, for twice as long each time. `bestRelay` kept to that even when there was no other path.

## Fix

While the direct link is cut and no relay is in use, a rest counts for at most 4 s. We did not drop it altogether, since it is what keeps [detours from crowding a thin witness](detours-crowd-a-thin-witness.md). None of the 912 cells of the matrix that pair a cut with a thin, late or starved part changed its verdict.

## Test

`TestTheOnlyRelayIsUsedAgainSoonAfterEachStall`. On real processes, the longest wait after five stalls was 4.4 s.

## Cost

A witness whose link cannot carry a detour is tried every 4 s, where it was tried every 16.
