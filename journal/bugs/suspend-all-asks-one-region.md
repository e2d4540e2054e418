# The emergency stop asked only one region

**Mended.** With North cut off, `market suspend --all` suspended nothing, while South took bets on every market.

## How it showed

After `homeward fault cut north`, the command printed `suspended 0 of 0 found so far` until its time was up. `reopen --all` and the SDK did the same.

## Cause

A list that may be partial succeeds at once at a node that is cut off, and names every shard as unreachable. That is neither an error nor silence, so the SDK
never tried the other region, and each pass entered at the same one.

## Fix

The passes take the regions in turn, for lists and for changes. A shard counts as listed once any pass has listed all of it.

## Test

`TestSweepsGoRoundARegionThatIsCutOff`, `TestASweepEndsThoughNoRegionReachesEveryShard`, and with real processes `TestEverythingIsSuspendedWhileNorthIsCutOff`.

## Cost

One pause of 250 ms if the first region is cut off. A pass now stays in one region, where a page or a batch used to go to the home of its first market.
