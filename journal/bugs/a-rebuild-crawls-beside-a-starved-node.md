# A rebuild crawled beside a starved node

**Mended.** That is shown only in a model of the window. Its replica voted meanwhile, but the shard was short of a copy for longer.

## How it showed
[Twice a rebuild fell to 40 to 80 KiB/s](../attacking-rebuilds.md) for some seconds, on a machine that was short of CPU.

## Cause
A rebuild halves its window whenever answers take 40 ms more than the quickest has, so that it delays no bet. Its least window is 4 KiB, and at 50 to 100 ms a trip that is the rate which was seen.
A steady delay is soon taken for the path's own: in a test, after 0.8 s. But a starved machine answers quickly now and then, and each such answer starts that again.
This fits the two runs. We have not traced a real one.

## Fix
The window shrinks only once eight answers in a row are late, which is a window's worth, and holds until then. A queue delays every answer, and a starved node only some. CoDel tells them apart in the same way.

We first tried letting a quick answer lower the baseline by only an eighth. In the model, that raised the window from 4.5 to 14 KiB if one answer in eight was quick, and left it at 6 KiB if one in two was.
It would also teach a rebuild to put up with a queue of its own making.

## Test
`TestARebuildIsNotHeldAtItsLeastByARareQuickAnswer` and `TestARebuildRecoversFromADelayThatIsNotOfItsMaking`.

## Cost
A queue that a rebuild has made lasts for one more round trip. The window no longer spares a node that is short of CPU: [another rule](../what-bets-leave-over.md) does.
