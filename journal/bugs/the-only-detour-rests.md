# The only detour between the regions is rested for up to 16 s

**Open.** Funded bets that need both regions wait meanwhile.

## How it showed

An independent check of recorded requests cut the regions apart, and paused the one witness five times for 0.7 s. The regions did without it for 1, 2, 4, 8 and 16 s.

## Cause

A relay that was late is rested, for twice as long each time. `bestRelay` keeps to that even when there is no other path.

## Fix

None has been tried. A rest could be ignored while the peer is out of touch. That must not let [detours crowd a thin witness](detours-crowd-a-thin-witness.md), so it needs the whole matrix.

## Test

`TestTheOnlyRelayIsUsedAgainSoonAfterEachStall`, which is expected to fail.

## Cost

Those bets miss the limit of 10 s.
