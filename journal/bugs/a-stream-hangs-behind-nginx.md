# Behind nginx, a stream stayed silent for two minutes after its node died

**Mended.** A stream that has had an answer now breaks after 3 s. [One that has had none](nginx-waits-for-a-silent-node.md) can still hang.

## How it showed
Our own pages admitted it, and an independent test of the clients saw many requests left in doubt behind nginx. The TypeScript and Java SDKs keep one stream to each address, so behind a proxy every bet and every hedge waited on that stream.

## Cause
nginx has one time-out for a node's silence, and a stream with nothing to say is silent too. A short one would have cut every quiet stream.

## Fix
On the streams of bets, funds and reads, nginx sends `Homeward-Keep-Alive`, and the node then pings it twice a second. Any frame restarts nginx's time-out, so that is now 3 s, as for a single call.
We turned down an empty message in place of a ping: it would reach clients, and one that takes the first answer of every message would break.

We paused North, twice for each file. Three clients of each SDK could reach only nginx, and each sent 600 bets on a South market over 24 s, with a patience of 10 s. All shared four busy cores.

| File | TypeScript and Java | Go |
| --- | --- | --- |
| Before | 7 clients of 12 stalled for 10 s. About 160 bets of each took over 4 s, and 80 in all were left in doubt | The slowest bet took 2.5 s |
| After | None in doubt, and the slowest took 3.6 s | 3.2 s |

## Test
`TestAStreamBreaksIfItsNodeFallsSilent`. `TestBehindNginx` shows that a quiet stream stays open.

## Cost
Two pings a second for each such stream. A node of `2920495c` sends none, so the new file cuts its quiet streams: install it after the upgrade.
