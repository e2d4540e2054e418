# A few malformed requests made nginx refuse everybody's bets

**Mended.** It needed no token.

## How it showed
An independent test of the proxies sent five requests a second with a control character in a header. About 60% of the wallets' bets got a 502.

## Cause
The node reset each without an answer. nginx counted that against the node, and left it out for 2 s. With all six left out, it tried none.

## Fix
A malformed request is answered with a 400 first. But a stranger has other ways to be cut off, such as filling the pool for the anonymous. So `nginx.conf` never leaves out one node of each region, with `max_fails=0`.

## Test
`TestCallersWhoMisbehaveCostTheWalletsNoBet`, in `test/integration/nginx`.

## Cost
At first we left no node out at all, and nginx then [kept calling a dead region](nginx-keeps-calling-a-dead-region.md).
