# The cost of a call

2027-01-08. This stands. It replaces the write scheduler of [Stock clients](stock-clients.md), and the frame watcher of [Real memory](real-memory.md).

- **Decision:** HTTP/2 on the client port is a layer of our own, `internal/transport/h2`, on x/net's Framer and hpack. A plain single call takes no goroutine, and a node with many calls open reads its clients every 2 ms.
- **The number:** a JSON call costs a node 35 µs, and cost 177. On 512 connections a gRPC call costs 70, and cost 218. With grpc-go as the server that was 119 at best.
- **Price:** 1,700 lines of protocol and 400 of sockets that face hostile clients, and are now ours to keep right. Reading at intervals adds 1 to 1.6 ms to the median.

## The problem
A bet on a stream cost its node 13 to 21 µs, all told. The same bet as a call of its own cost ten times that, and most users send calls.
Almost none of it was work. x/net's server passes each frame between a reader, a serving loop and a writer, starts a goroutine for each request,
and writes headers, data and trailers apart. Each hand-off may wake a thread.

## The roofline
On these VMs a write and a read on loopback cost 9 µs together, and a wake-up 35 to 65. TLS costs 0.5 µs a record, and decoding a bet under 1.

| For each call, beyond a bet on a stream | 8 connections | 512 connections |
| --- | ---: | ---: |
| Headers, the token, decoding, encoding and TLS, by estimate | 4 µs | 4 µs |
| The node's half of the system calls, if it reads and writes each connection at most every 2 ms | 1 to 2 | 9 |
| One wake-up every 2 ms, shared by 40 to 80 calls | 1 | 1 |
| **The least** | **6 to 7** | **14** |
| Measured now | 15 to 19 | 53 |
| Measured at `ccb1f64` | 156 to 173 | 186 to 197 |

So what counts is how many calls share a system call and a wake-up.

## The options
Each was built into a real node, and timed alternately on 32 idle cores, with real syncs and the same stock clients: grpc-go, and `net/http` for JSON.
The figure is **all** of the node's CPU for each bet, in µs, as the median of three runs and their range. Every answer was checked, and none failed.

    taskset -c 19-31 go run -C bench ./callcost -homeward PROGRAM -cores 0-23 -warm 1500ms -for 3s grpc:8:40000 json:8:20000 grpc:512:20000

| Server | gRPC, 8 connections, 40,000/s | JSON, 8 connections, 20,000/s | gRPC, 512 connections, 20,000/s |
| --- | ---: | ---: | ---: |
| x/net and Connect, at `ccb1f64` | 186 (172 to 194) † | 177 (167 to 184) | 218 (217 to 219) |
| grpc-go, with stream workers | 78 (69 to 80) | Not served | 150 (142 to 150) |
| That, read at intervals | 50 (48 to 55) | Not served | 119 (109 to 133) |
| Our layer | 41 (40 to 44) | 67 (66 to 69) | 110 (105 to 110) |
| That, read at intervals | 26 (24 to 27) | | 79 (77 to 82) |
| **That, with a ping answered in a call's write** | **25 (24 to 26)** | **35 (33 to 41)** | **70 (69 to 74)** |
| *The same bets on a stream: then; now* | *13; 11* | *21; 17* | *21; 17* |

† It did not keep up: its median wait was 0.5 to 0.8 s, against 43 ms now.

Every row but the first also has a cheaper core, which the last row measures: 2 to 4 µs of the gain.
JSON on 512 connections went from 207 to 70 µs.

**grpc-go** is in `302f508f`. It needs a goroutine for each call, which waits for the whole round trip. It was built only far enough to time: `PlaceBet`, with our tokens,
codec and charges, on a second address. It lost on every figure. It would also have left JSON, the pages and the console on a second HTTP/2 server,
and a proxy sends all of those down one connection with gRPC.

**Our layer** has one reader and one writer for each connection. The reader decodes a call and submits it. The node's answer only puts the call on a list,
and the writer encodes all that are there into one write. Streams and rare methods get a goroutine and an ordinary `http.Handler`.

**Reading at intervals** (`socket.Poller`) takes clients' sockets away from Go's runtime, which wakes a thread for every packet even if nobody is reading.
The interval grows with the calls in flight, from none at 64 to 2 ms at 264. Going by calls in flight, and not by their rate, leaves alone a client that makes quick reads one after another.
The same change spares the read that finds nothing, and we did not time the two apart.

**Pings.** gRPC's libraries ping whenever data arrives and no ping is out. With few calls on each connection, that is a second read and a second write for each call.
The answer to a ping now follows the data in the next write, or leaves by itself after 100 ms. It gains nothing on 8 connections.

**HTTP/1.1** stays with `net/http`. The Poller alone took it from 156 to 117 µs, at 10,000 calls a second. Connect is about a twentieth of its profile, so we built no way round that.

**A region's loss** with a JSON call for each bet, from the drill's lean client, now passes `--strict` on one machine: [one short run](the-figures-of-2920495c.md#one-call-for-each-bet).
That also has the new credits and the cheaper client, and we did not time the three apart.

## Why this is not the HTTP shortcut again
[That shortcut](http-shortcut.md) recorded bets that the libraries refused, because it judged requests itself and was compared only with a parser. This time:

- There is one HTTP/2 server, and not a second beside the library's. Calls and handlers get their requests from one function.
- A direct call only ever says yes. At an unknown header of either protocol, a doubtful token, or a body that is long, slow, compressed or invalid, it hands the stream to Connect, which sees it from its start.
  Tokens, codecs, validation and admission are the same functions on both paths, and Connect writes every error.
- x/net's whole server stays in the tests. `FuzzAgainstTheLibrary` sends both servers the same frames, and compares what each handler saw and what each stream got.
  `FuzzDirectCalls` makes the same call through each, and compares what the node was asked and what the client was told.

The first of those found four differences, the last after two million inputs. We did not close a connection that sent no settings, could answer a ping after our GOAWAY,
and let `Host` stand for the authority of a CONNECT. Those are mended. The other is among the differences that are meant, which the tests leave out:

| | The library | Ours |
| --- | --- | --- |
| A setting that overflows a stream's window | An error when that window is next used | An error at once, as RFC 9113 says |
| A header that HTTP/2 forbids; headers that are too large | A 400 or a 431 with a page, which can wait for window | The status alone. The first is also reset |
| A request's trailers | Kept | Checked, and dropped |
| The answer to a ping | At once | Within 100 ms |
| `Accept-Encoding` in the error of a direct call | Sent | Not sent |

The copy of x/net inside `net/http` turned out to be no judge: it placed a bet whose `Host` was invalid, which x/net and we refuse.

**h2spec** 2.2.1, with `--strict` against a node's `/healthz`, passes 141 of 146 cases, with TLS and without. `ccb1f64` passes 139. One is skipped, and four fail on both:
a bad preface is answered as HTTP/1.1, the "oversized" frame is within our limit, a setting that is repeated in one frame is refused, and a stranger with too many streams is evicted before it meets the limit.
One of our four runs passed 140, since `/healthz` had answered before the bad frame came. At first three cases failed that way every time, because the reader waited for each new handler before it read on.

## What it retired
A stream that we refuse or reset is forgotten at once, and a closed connection leaves no timer. So these are gone: the frame watcher and its forged GOAWAY, the write scheduler,
the charges for unstarted requests and for trailers, the surety that one token stood for another's reset stream, the pretence that an error in gRPC answers a HEAD, and the guard's door.
Their tests play the same attacks against the new layer.

The guard itself stays. Connect, protobuf and `net/http`'s HTTP/1.1 still allocate what no charge foresees.

## Floods
Each ran for 6 s against one real node in turn, on four cores that the flood shared, while another token placed bets one after another. None of those failed, and no owner changed.

| Flood | Connections | The node's memory, MiB | The slowest bet, ms |
| --- | ---: | ---: | ---: |
| Pings, whose answers are read; or not | 16; 200 | 37; 42 | 53; 85 |
| Empty CONTINUATIONs; hanging up in mid-request; rapid resets with a wrong token | 16 | 41; 41; 44 | 64; 82; 61 |
| Settings, with 8,000 calls open on each connection | 8 | 301 | 275 |
| Calls whose bodies never come | 32 | 472 | 63 |
| Bets that are reset at once, with nothing read; bets whose answers are not read | 16; 64 | 184; 323 | 54; 86 |

## What we got wrong
- The guard takes whatever our own packages allocate for the node's memory. So the new layer's buffers were hidden from it, until we named that package.
- A call that had been answered and then reset stayed on the writer's list. A client that read nothing could have piled those up for 10 s.
- Raw system calls hide from the race detector that a write comes before its read. Builds with the detector use the ordinary ones.

## Where the rest lies
On 8 connections the profile is flat. Of 16 µs on a busy machine, decoding headers took 3, system calls 2, the token and the charges 2, decoding and submitting 4, and encoding the answer 2.
On 512, each call has a read and a write of its own, and the same code runs two to four times slower, probably because each connection's state has left the cache.
We did not build a decoder that reuses its list of fields, or answers with headers that are encoded beforehand. Each might gain 2 µs, and the first would move the checks of headers from x/net to us.

Decide again if `net/http` gains a way to answer without a goroutine, or if a new abuse of HTTP/2 is mended there and not in the Framer.
