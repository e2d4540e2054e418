# nginx kept calling a dead region, and dropped a call that had Proxy-Connection

**Mended.** Install the new `deploy/nginx.conf`.

## How it showed
An independent test of the proxies paused North, and had one client bet in turn on a South market for 25 s. 42 of 61 bets took 0.5 to 1.6 s. It also got no answer to a call in HTTP/1.1 with `Proxy-Connection: keep-alive`.

## Cause
[To keep a stranger from emptying its list](a-stranger-empties-nginx.md), we had told nginx to leave no node out. And nginx passes that header on, though HTTP/2 forbids it, so the node refused the call as malformed.

## Fix
A node that fails a call is left out for 5 s. Each is also listed as a backup, which is never left out, so the list cannot become empty. In the same test, 11 of 609 bets now take over 0.5 s. The file also drops the header.

We had turned the backups down, since a caller who can make nodes fail his calls can steer the others' to fewer nodes. But that fails no call, while a dead region delayed most of them. And beside our ten kinds of misbehaving caller, nginx left no node out.

The free nginx cannot do better. It has no probes, so some call must find out whether a node is back, and it answers a client's pings itself, so only a time-out ends a silent stream. One that was short enough for a failover would cut every quiet stream.

A later test found that the file did not mark `ResendWithdrawal` and `ResumeFunds` as writes, and removed a client's own mark from them. So just after a revocation, the retry of an accepted withdrawal got a final `unauthenticated`.
It now marks both, and passes a client's mark on for any other method.

## Test
`TestBehindNginx`: "a silent region is left out" and "no header of a connection spoils a call". `TestBothProxiesMarkEveryWrite` holds both proxies' lists to the schema.

## Cost
An operator writes each address twice.
