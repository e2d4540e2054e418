# A stop waited behind its program's other traffic, and a feed that paused was cut

**Mended.** No answer was wrong, but bets got in while a suspension waited.

## How it showed
Beside a paused stream, a suspension missed its deadline of 3 s. Behind 10,000 lookups in an SDK, one took up to 5.5 s. A reader of the feed that paused for 15 s behind nginx lost its stream.

## Cause
A stream's window was the whole connection's. In an SDK, a stop shared a connection, a queue and the bound on calls with bulk work. The feed's 3 minutes applied only to a reader that held the node back by HTTP/2's windows.

## Fix
[A stop waits for nothing](../steady-sdks.md), and a feed's connection has the feed's time limit.

## Test
`TestASuspensionPassesStreamsThatArePausedOnItsConnection`, `TestAFeedThatIsHeldBackByTCPIsCutOffOnlyAtItsOwnLimit`, and the story `StopsGoFirst` for each SDK.

## Cost
Up to three times the connections from an SDK.
