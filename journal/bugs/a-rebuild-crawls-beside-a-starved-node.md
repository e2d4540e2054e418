# A rebuild crawls beside a starved node

**Open.** Its replica votes meanwhile, but the shard is short of a copy for longer.

## How it showed
[Twice a rebuild fell to 40 to 80 KiB/s](../attacking-rebuilds.md) for some seconds, on a machine that was short of CPU.

## Cause
A rebuild halves its window whenever answers take 40 ms more than the quickest has, so that it delays no bet. Its least window is 4 KiB, and at 50 to 100 ms a trip that is the rate which was seen.
A steady delay is soon taken for the path's own: in a test, after 0.8 s. But a starved machine answers quickly now and then, and each such answer starts that again.
This fits the two runs. We have not traced a real one.

## Fix
None. We tried letting a quick answer lower the baseline by only an eighth. In a model of the window, that raised it from 4.5 to 14 KiB if one answer in eight was quick, and left it at 6 KiB if one in two was.
It would also teach a rebuild to put up with a queue of its own making, so we took it out. A real fix must tell the link's delay from the nodes', which needs the donor to say how long it took.

## Test
`TestARebuildIsNotHeldAtItsLeastByARareQuickAnswer`, which is expected to fail. `TestARebuildRecoversFromADelayThatIsNotOfItsMaking` passes.

## Cost
None.
