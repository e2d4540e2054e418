# nginx kept calling a dead region, and dropped a call that had Proxy-Connection

**Mended.** Some calls still wait: see the cost. Install the new `deploy/nginx.conf`.

## How it showed
An independent test of the proxies paused North, and had one client bet in turn on a South market for 25 s. 42 of 61 bets took 0.5 to 1.6 s. It also got no answer to a call in HTTP/1.1 with `Proxy-Connection: keep-alive`.

## Cause
[To keep a stranger from emptying its list](a-stranger-empties-nginx.md), we had told nginx to leave no node out. And nginx passes that header on, though HTTP/2 forbids it, so the node refused the call as malformed.

## Fix
The file drops the header. A node that fails a call is left out for 5 s, but for one in each region, so the list cannot become empty.

| nginx leaves out | Bets over 0.5 s, in one run of that test | Verdict |
| --- | --- | --- |
| Any node | 22 of 457 | A stranger can empty the list |
| None | 42 of 61 | |
| Any, with each listed again as a backup that it never does (`74c0e756`) | 11 of 609 | A caller who can make nodes fail his calls can steer all others to one node. And scripts that fill in the file's six addresses broke |
| All but one in each region | 35 of 139 | Chosen. Two nodes always remain, and one `down` ends the waits |

The free nginx cannot keep the promises on time. It has no probes, so some call must find out whether a node is back, and it answers a client's pings itself, so only a time-out ends a silent stream. One that was short enough for a failover would cut every quiet stream.

A later test found that the file did not mark `ResendWithdrawal` and `ResumeFunds` as writes, and removed a client's own mark from them. So just after a revocation, the retry of an accepted withdrawal got a final `unauthenticated`.
It now marks both, and passes a client's mark on for any other method.

## Test
`TestBehindNginx`: "most of a silent region is left out" and "no header of a connection spoils a call". `TestBothProxiesMarkEveryWrite` holds both proxies' lists to the schema.

## Cost
While a region is dead and the proxy is quiet, a quarter of the calls still wait half a second.
