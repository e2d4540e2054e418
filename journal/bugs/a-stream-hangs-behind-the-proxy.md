# Behind HAProxy, a stream was not cut when its node died

**Mended.** The stream neither broke nor was answered, for minutes, while the other region took bets. Nothing was lost.

## How it showed
A tester of the clients found it with real nodes. It took a stream that was opened while no node was ready, or before the proxy was reloaded.

## Cause
The backend `last_resort` did not cut streams when a node was marked down. And after a reload the old process probes nobody, and keeps its streams for ever.

## Fix
That backend cuts them too. Its probe misses a frozen node, so it also cuts a stream after 3 s with no answer. A second tester showed that the feed's need that too. An old process ends 6 s after a reload.

## Test
`TestAStreamOfLastResortBreaksIfItsNodeFallsSilent`, in `test/integration/haproxy`. The reload was checked by hand, with the tester's case.

## Cost
A reload breaks every stream, and any call that takes over 6 s. An operator must install the new configuration.
