# Security

Client ports were plain HTTP, one token could do everything, a change to it took a rolling restart, and certificates lasted
thirty years because nothing could replace them. [The result](../docs/security.md) was to cost the peak no more than 5%.

## What TLS costs

One run of each, on 20 cores of a machine that was busy with other work, so small differences mean nothing. Seven nodes,
every answer audited. The commands are `homeward drill peak --duration 15s`, then with `--protocol json --scale 0.5`, and
`drill region-loss --duration 20s` with those two flags; each with and without `--tls`. The last pair is on later code.

| | TLS | p50 ms | p99 ms | p99.9 ms | Nodes' CPU s | Recovery s |
| --- | --- | --- | --- | --- | --- | --- |
| Streams, 60,000 a second | no | 42.4 | 51.3 | 67.9 | 128.4 | |
| | yes | 42.2 | 51.7 | 71.0 | 122.4 | |
| JSON, 30,000 a second | no | 42.9 | 54.8 | 71.7 | 114.5 | |
| | yes | 44.0 | 62.8 | 86.4 | 115.6 | |
| JSON, 30,000, North killed (all bets) | no | 49.6 | 440.3 | 562.7 | 147.1 | 0.67 |
| | yes | 43.5 | 419.3 | 550.9 | 126.8 | 0.63 |

The cost in CPU is smaller than the noise: two of the three pairs came out cheaper with TLS. The JSON peak's tail was
15 ms longer with it, which one pair cannot tell from noise either. We feared the last case most, since a failover makes
clients open thousands of connections, each now with a handshake. It did not show.

## With everything on

At `8fe2251`, on a 32-core VM that ran nothing else: `homeward drill peak --duration 20s`, alternately plain and with
everything on. That is `--tls`, the witness's console view fetched every second, every node's `/metrics` every five, and one
`homeward export --follow`, which wrote all 1.4 million records in each run. All six passed their audit, with no handover.

| | Turn | p50 ms | p99 ms | p99.9 ms | Nodes' CPU s a million bets |
| --- | --: | --: | --: | --: | --: |
| Plain | 1 | 40.4 | 45.6 | 53.0 | 137.8 |
| | 2 | 40.4 | 44.2 | 46.9 | 135.8 |
| | 3 | 40.2 | 43.9 | 46.8 | 135.1 |
| Everything on | 1 | 40.6 | 44.9 | 48.3 | 138.5 |
| | 2 | 40.4 | 44.4 | 47.0 | 136.8 |
| | 3 | 40.3 | 44.3 | 47.0 | 136.8 |

By the medians it costs nothing at p50, 0.1 ms at p99.9 and 0.7% of the nodes' CPU, all within the plain runs' range. The
exporter's own CPU is not in that. At this rate nodes spend spare CPU on smaller batches, so a fuller cluster may show more.

## Tokens

**They live in the registry,** and not in a file on each node. A file needs something to copy it, and nothing would say
when a node had missed the copy. The registry is as durable as a bet, and its history is the record of admin actions.

**The first token stays in the configuration.** Moving it into the registry would have been tidier, but then the loss of
every admin token would be the loss of the cluster. Its name comes from its hash, so that reordering the list cannot undo a
revocation.

**A node on an old disk knows old tokens.** It would accept a revoked one, and tell a new one `unauthenticated`, which is
final. So it answers `unavailable` until it has asked the registry's owner. If that one shard is stopped, two seconds of
agreement with peers that are under some lease will do. The word of one pulse was not enough: see [the second check](second-check.md). It has no
route for a bet before that anyway. We did not make a running node refuse tokens for reads when it is cut off:
local reads are meant to outlast a cut. The price is that it may honour a revoked token for those. It used to call a new
token `unauthenticated` too, while the same bet could be committing elsewhere. It now asks the registry's owner first: see
[the second check](second-check.md). We also believed that such a node could commit nothing, but it [passed on what it held](bugs/revoked-admin-makes-an-heir.md)
when the cut healed. It now takes writes only under a lease on its tokens.

**A stream is checked every 200 ms,** and not for each message. That costs a bet nothing, and also ends a feed that only
listens. It ends as `unavailable`: `unauthenticated` promises that nothing was recorded, and bets in flight may have been.
A single call is checked every time, on the fast path for JSON too, because a proxy sends many clients' calls down one
connection.

**`recover` is recorded afterwards.** It is used just when the registry's own shard may have no owner.

## Certificates

One certificate serves both ports: peers look for the node's name in it, and clients for its host. A node reads its files
every second and compares their text, which needs no signal and works through swapped links. Half-copied files fail the
same check as at a start, and so change nothing.

TLS judges a peer once, and a link can last for years. Without more, dropping a leaked authority would cut off nobody who
was already in. So each link looks at its peer's authority at every beat. A renewal redials nothing; a change of authority
redials every link, and frames in flight on the old one are lost and sent again. Under `homeward load` at 60,000 bets a second:

| In the seconds after | Worst second's p99.9, ms |
| --- | --- |
| Nothing | 75 |
| `certificate renew` | 67 |
| `certificate roll switch` | 186, for one second |
| `certificate roll drop` | 67 |

No bet was retried, and no shard changed its owner. The switch is the worst case here, as all seven nodes took it up together.

## What the review of the limits found

Messages and streams were bounded already. These were not:

- Connections. Clients could have used up the process's files, and a node that cannot open a segment stops.
- A request's body, which could be left unfinished for ever, even without a token.
- Reflection, which needs no token and allowed 8,192 streams on each connection.
- The log. With TLS, every failed handshake is a line in it.

A caller that showed no certificate at the peer port was refused, but nothing was logged. Now it is.
