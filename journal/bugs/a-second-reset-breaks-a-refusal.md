# Behind nginx, a refusal could break off, or fail another client's bet

**Mended.** Nothing was lost, but a final refusal became an undecided one.

## How it showed
Two independent tests of the proxies found it. A program with the wrong role lost about one refusal in ten, and some of another client's bets got a 502.

## Cause
The node refused a call on its headers, and reset the stream. It then reset it again for each piece of the body that was on its way. nginx took that for a failure, of this call or of the next on that connection.

## Fix
[A frame for a closed stream is discarded](../streams-that-were-reset.md), whatever its kind.

## Test
`TestAnyOtherFaultOfAStreamEndsOnlyThat`. Every test in `internal/transport/h2` also fails if the server sends anything on a stream that it has reset. `TestCallersWhoMisbehaveCostTheWalletsNoBet` uses the real nginx.

## Cost
None.
