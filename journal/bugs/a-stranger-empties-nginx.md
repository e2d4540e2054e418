# A few malformed requests made nginx refuse everybody's bets

**Mended.** It needed no token.

## How it showed
An independent test of the proxies sent five requests a second with a control character in a header. About 60% of the wallets' bets got a 502.

## Cause
The node reset each without an answer. nginx counted that against the node, and left it out for 2 s. With all six left out, it tried none.

## Fix
A malformed request is answered with a 400 first. But a stranger has other ways to be cut off, such as filling the pool for the anonymous. So `nginx.conf` leaves no node out, with `max_fails=0`.

## Test
`TestCallersWhoMisbehaveCostTheWalletsNoBet`, in `test/integration/nginx`.

## Cost
nginx goes on trying a node that has died silently, and each such call waits half a second for it. `least_conn` keeps those few under load, but not when it is quiet.
An independent test paused North, and had one client bet in turn on a South market for 25 s. 42 of 61 bets took 0.5 to 1.6 s, where with the old file 22 of 457 had. We kept the change, since a stranger could fail more bets than that at any time.
We also wrote each node down twice, the second time as a backup. That doubles the list that an operator keeps, and lets a stranger steer all calls to one node.
