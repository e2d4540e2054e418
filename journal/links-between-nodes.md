# Links between nodes, and the relay that breaks them

Measured on one shared 32-core VM, with the benchmarks in `internal/transport/peer` and `internal/lab/relay`.

## Noticing a dead peer
A machine that loses power sends no reset, and after a long cut TCP waits seconds before it resends. So each connection
has pings and acknowledgements of its own, and a second of silence makes the sender dial again.

- **Close, then dial** is the obvious way, and we rejected it on paper. Acknowledgements travel against the data, so a cut
  in one direction would close the healthy direction as well, and no handshake could reopen it. A node therefore keeps
  sending on the old connection until a new one is up.
- **Only TCP connects overlap**, one every 100 ms. Overlapping whole handshakes would leave thousands in the backlog of a
  paused node, for it to work through just as it wakes. The price: a cut that begins in mid-handshake can cost 2 s.

From a silently killed peer's return to the first frame that reaches it, 35 ms away: 148 ms (mean of 5). That is through
the relay, where a TCP connect is free; a real network adds one round trip and up to 100 ms of waiting for the next attempt.

## Send buffers
The first version dropped any buffer over 2 MiB after each write, to give memory back. Under sustained load it then regrew
the buffer for every batch, with the queue locked. Now a large buffer goes only once a batch leaves most of it unused.

| One connection, TLS, loopback | Drop at once (1 run) | Keep while used (2 runs) |
| --- | --- | --- |
| 200-byte frames | 250 MB/s | 453, 454 MB/s |
| 64 KiB frames | 333 MB/s | 938, 953 MB/s |

## An exact delay
Every latency that the lab reports includes the relay's error, twice for each round trip. These are the microseconds by
which one byte exceeded a delay of 17.5 ms, both loopback hops included, in two runs of 300 each:

| Sleeping with | Least | Median | p99 |
| --- | --- | --- | --- |
| Go's timers | 816, 909 | 1176, 1161 | 1501, 1494 |
| A timerfd in Go's poller | 204, 234 | 330, 368 | 1499, 562 |

We use the timerfd, which takes about 1.6 ms of error off each round trip. One delayed connection carries 918 MB/s, which
is its bound of 16 MiB in flight. The undelayed path for clients carried 125,000 calls/s of 400 bytes on 2,000 connections.
