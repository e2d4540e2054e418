# A stop waits for nothing, and no SDK assumes a near node or an idle program

2027-01-10. This stands. It replaces the pacer of [three SDKs](three-sdks.md).

- **Decision:** each SDK keeps three connections to a node, and measures its round trips. A node charges a stream's unread bytes to its token, and not to the connection's window.
- **The number:** behind 10,000 lookups, a suspension took 0.9 s in Go, 5.5 s in TypeScript and 2.8 s in Java. The slowest now takes about 0.1, 0.2 and 0.2 s.
- **Price:** up to three times the connections. A reader of the feed whose machine vanishes keeps its place for over 3 minutes, where it was 45 s.

## The problem
We tried faults that users of other systems have reported. A paused stream made a suspension beside it miss 3 s. From 35 ms away TypeScript read 1 of 200 pages in 30 s,
and with turns of 50 ms it left 60% of 1,000 bets a second in doubt. Java could not connect beside a proxy setting, Go dialled a removed node for ever, and a feed that paused for 15 s was cut.
The stories that we then wrote for all three found more: at 600 ms Java never connected and the others hedged every bet, and Java and TypeScript refused hosts that `init` takes, such as `bets_1` and `db.1`.

## In the node
| Option | |
| --- | --- |
| A connection's window some times larger than a stream's (not built) | That many paused streams would still take it all, and nobody would pay for the memory |
| **Charge unread bytes to the stream's token as they arrive** (built) | Any number may pause, until the token's share is full. It replaces a flat 1 MiB in the cost of a pause |

A proxy holds a feed back by TCP, so it takes no write and answers no ping. A connection that has carried a feed now gets 3 minutes for both. That is not ended with the stream, whose
last pages may still be in the kernel. nginx needed `send_timeout` too. A pause of 150 s then lost nothing through nginx, through HAProxy, or direct.
`TCP_INFO` could tell a vanished reader from a paused one sooner. We did not build that.

## In the SDKs
One driver sent a burst, and then suspended another market every 50 ms until the burst was answered. The cluster had one node in each region, 35 ms apart. The machine's load average was
near 90 on 32 cores, and each figure is one run unless two are given, so they show only large differences. The slowest suspension, in milliseconds:

| | Behind 30,000 bets | Behind 10,000 lookups |
| --- | --- | --- |
| Go, before | 119 | 881 |
| Go, with a connection and an outbox for stops | 95 | 99 |
| Java, before | 2,269 | 2,751 |
| Java, with a connection and threads for stops, and their tasks first in the loop | 163 | 216 |
| TypeScript, before | 2,604 | 5,503 |
| TypeScript, with a connection for stops, and bulk work in slices of half a turn | 1,122 | 479 |
| The same, with a stream's answers decoded in those slices, and batches of 2,048 for 4,096 | 360, 269 | 322, 479 |
| The same, with slices of a quarter (chosen) | 260, 343 | 239, 169 |

TypeScript's figures include the driver's own reading and printing, on the same thread. We first guessed that bets needed no pacing at all. Sending them does not, but decoding their answers does.

The old pacer counted calls, so that the client's own backlog would not pass for the nodes' silence. A clock that counts at most 30 ms of any turn now does that.
In a program with long turns, a hedge therefore comes later by the real time.

A whole second client for stops would have been simpler (not built). It would have doubled the statuses that every node is asked for, and known nothing of the silence that bets had met.

## Distance
A round trip is the shortest answer of the last 30 s, so a node that is busy lengthens no time-out. A hedge allows for the nearest node and not for the one that has the request:
if that one is far, the other region is worth asking at once.

## A halt that never returned
While we ran these tests, the stand-in cluster moved to protocol 13, whose halt takes three steps. That was longer than a hedge. A region that is cut off answers at once that it reaches no shard,
so its answer won every pass of Go's `Halt`. The slower answer now counts too. A change by prefix could meet the same if its list always took over 500 ms. We have not seen or mended that.

## Decide again if
- a token's 15,000 connections to a node are too few for 5,000 clients;
- a stop must be quick in a TypeScript program whose own turns are long. Only a worker thread could do that.
