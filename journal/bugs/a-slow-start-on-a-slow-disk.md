# A slow disk took over 10 s to catch up on a few seconds of bets

**Mended.** A replica with a slow disk now catches up in a few appends.

## How it showed
A tester of the core found it, on real processes. South's disks took 450 to 700 ms a sync for 6 s, and then North died. A shard took no bets for 11 to 15 s. Nothing was lost.

## Cause
A long catch-up is throttled: one append is in flight, and the window starts from one entry and doubles with each acknowledgement. Each of those waited for a sync or two.
So the replica fell further behind. When North died, the witness was elected to pass its log on, and began the same slow start again.

## Fix
If the follower's writes take over 350 ms, its path is not blocked, and two syncs explain the time that an append took, the window is at least 4 KiB and grows up to eightfold (`windowAfterFixedDelay`).
It grows less if the next append could otherwise spend over 4 s on the link.

## Test
`TestASlowDiskCatchesUpInTimeToTakeOver`, and the scenario `slow-disk-then-the-other-region-dies`.

## Cost
A thin link can hide behind a slow disk. An append to a node that has both may take 4 s, and a suspension that needs that node waits behind it.
