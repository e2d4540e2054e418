# Calls that travel alone

Overtaken. The express loop that this page describes has since been [removed](http-shortcut.md), and so has the tuned client: see [Stock clients](stock-clients.md).

## Problem
We want the peak as one JSON call per bet, and the peak on streams beside 100,000 reads a
second. [A lone call](client-under-stress.md) cost the client some 170 µs, and the server more.

Unless said, the figures are CPU seconds in 4 s, for one node a region, with the nodes, the relay
and the load all held to six cores of a 32-core machine. Other work used those cores too, and each
row is one run. Differences under a second are within the noise.

## Reads: a stream of their own
`ReadMarkets` shares the machinery of `PlaceBets` on both sides. Beside 6,000 bets a second:

| 10,000 reads a second | Nodes | Relay | Load | Bets' p99.9 |
| --- | --- | --- | --- | --- |
| None | 9.9 | 3.4 | 2.0 | 48 ms |
| A call each | 10.6 | 3.9 | 4.4 | 149 ms |
| On streams (kept) | 10.8 | 3.4 | 2.7 | 56 ms |

The run with calls had used up its six cores, so its row understates what they cost.

One small message can ask for ten million records, so a count of items bounds nothing. An item
now has a weight, one plus its limit, and the bounds on calls in flight, on unread answers and on a
message all count weight. Reads may fill only three quarters of a node, so they cannot keep bets out.

The audit reads short pages this way, through one client for each node, so that it still hears
from every copy. For 200,000 markets it went from over 20 s to under 5 s.

## One JSON call per bet
In a profile of a node, Connect and `protojson` were 63% of a connection's goroutine. Outside it,
`net/http` starts a second goroutine for each request, to notice a client that leaves.

| 8,000 bets a second | Nodes | Relay | Load | p99.9 |
| --- | --- | --- | --- | --- |
| Streams, for scale | 9.2 | 3.6 | 2.4 | 48 ms |
| HTTP/1.1, Connect and `protojson` | 11.1 | 3.8 | 4.4 | 76 ms |
| HTTP/2, writes gathered for 0.5 ms at both ends, JSON shortcut | 12.4 | 2.8 | 3.6 | 79 ms |
| HTTP/1.1, express loop, JSON shortcut (kept) | 10.2 | 4.6 | 3.3 | 52 ms |

At 15,000 a second the old path fell seconds behind. The kept one had a p99.9 of 82 ms, and cost
about 30 µs a call more than streams in each of the nodes, the relay and the load.

- **HTTP/2** relieves the relay, but the nodes pay more than that saves. It would also do nothing
  for a stock HTTP/1.1 client.
- **The JSON shortcut** reverses [our earlier choice](cost-of-the-api.md). A bet and its answer, each
  read and written, take 7 µs and 11 allocations, where `protojson` takes 36 µs and 153. It knows one
  plain spelling and leaves the rest to `protojson`, against which it is fuzzed.
- **The express loop** takes a connection over at its first plain bet, and gives it back at anything
  else. `net/http`'s parser still reads each head. That is over a third of what the loop costs, and we
  pay it: two parsers that can disagree are how requests get smuggled.
- **The relay** already makes one read and one write for each hop, and we left it alone.

### Connections, not CPU, were the next limit
The first run of the whole peak decided about 50,000 bets a second. The hot market's p50 was 2.1 s and
the others' 0.1 s. Workers that a node had borrowed were never returned, so after one stall the quiet
nodes held connections that the two busy ones needed. Spare ones now go back. The next run kept up, at a
p99.9 of 246 ms, and of about 105 ms in its last two seconds. The nodes took about 8 cores, the relay
and the load about 5 each, and other work about 8.

In that run the load was itself up to 148 ms late. We suspected the locks that its schedule shared with
hundreds of workers, and separated them. We also found that it used 6,000 connections where the limit on
open files allows 9,000. The one run after those changes says nothing about them: other work had three
quarters of the machine, and it decided 30,000 bets a second. All three runs passed their audits.

## Streams: the message is what costs
At 14,000 bets a second on a stream, the gateway and HTTP/2 took 13 µs a bet. The handler alone, given
100 bets a message, takes 1.1 µs. More than half of the rest was in HTTP/2's own goroutines. Six senders and six
nodes make 36 streams, so even 500,000 bets a second come in small messages. Four changes went in together:

- A client may linger between batches. The load does, for 1 ms for each sender after the first, up to 6.
- A node with over 1,500 calls in flight lets answers gather, for up to 6 ms.
- Connect writes a message's prefix and its body apart, which made two frames. The SDK joins them.
- The SDK accepts frames of 256 KiB, where it took 16.

| 80,000 bets a second, six senders | Gateway and HTTP/2, for a bet | Nodes | Relay | Load | p50 |
| --- | --- | --- | --- | --- | --- |
| Before | 8.9 µs | 9.7 | 2.8 | 6.4 | 53 ms |
| After | 6.5 µs | 8.9 | 2.3 | 5.4 | 53 ms |

These streams carried half as much as each would at 500,000 a second, so the figure there should be
lower. It is not the 1.5 µs that we hoped for. We did not try other window sizes, or grpc-go's transport.

Refusing a bet costs the handler what admitting one does, 1.1 µs, and nothing behind the gateway. It
allocates only what decoding does.

## The whole peak, a call at a time
Published runs of `homeward drill peak --protocol json` had a p99.9 of 540 ms and of 127, against a goal of 150. Held to 20
cores it never kept up, which made the causes easy to see. They were four, and each hid the next. A row is one run of 10 to
15 s, with other work on the machine's remaining cores.

| On 20 cores | p50 | p99.9 | The load's own lateness, p99.9 |
| --- | ---: | ---: | ---: |
| Before | 391 ms | 987 ms | 61 ms |
| Calls spread over the region, heads compared (`1b7684c`) | 54 ms | 238 ms | 51 ms |
| The load collects its garbage early (`22efc9d`) | 55 ms | 272 ms | 54 ms |
| No allocation in a connection's goroutine (`522474e`) | 42 ms | 62 ms | 2 ms |

**One node took the hot market's calls.** The two hot entrances used 1.7 cores of their two, and the others under one. A call
costs a node some 40 µs, far more than passing a bet on does. So the SDK now goes to a neighbour once the entrance has 32 more
calls open than that has. It chooses only among nodes that are some shard's entrance, because one that has just started
refuses quickly, and would look idle.

**Heads were parsed again and again,** for 0.57 of the 3.2 cores that the nodes' connections took. `net/http` still parses a
connection's first. One that differs from the last only in the digits of its length is recognized, and its token checked
again. A fuzz test holds that to the parser.

**Every collection stopped the load.** Each bad second had one, of 36 to 62 ms. We first blamed the ballast, which makes the
runtime start with a few megabytes to spare, and started earlier. That alone did nothing. The cause is that, during a
collection, a goroutine that allocates at all must first do 64 KiB of its work. Three thousand goroutines owe more than there
is, so all of them wait for the end. Now one goroutine decodes for all connections, in the node and in the SDK, and the rest
allocate nothing. A collection in the load then took 7 to 10 ms, and helping with it 5 ms of CPU where it had taken 346 to 729.
We kept the early start, and have not measured the cure without it. Giving the load and the relay 8 threads each, not 20,
made no gain: 66 ms.

**A short stall opened thousands of connections,** and that made it a long one. This shows on 17 cores, two runs a row:

| On 17 cores | p50 | p99.9 |
| --- | ---: | ---: |
| As above | 154 ms, 62 ms | 291 ms, 354 ms |
| No hedge to a node that is past its share of calls (`3e6d0e4`) | 66 ms, 70 ms | 374 ms, 350 ms |
| Three quarters of the connections reserved and warm, not half (`e56f2ca`) | 53 ms, 54 ms | 107 ms, 99 ms |

The hedge rule's gain is not proven by so few runs: all that we saw is that neither stayed slow. On 20 cores the last row's code
had a p99.9 of 94 ms, and of 92 with `--tls`, which had 1,305 before it. The other work varied, and may explain some of that.

### What is left
- The run needs about 16 cores: 7 for the nodes, 5 for the relay and 4 for the load. The largest part of a call is the kernel's,
  for four sends and four receives. On 14 cores, at `522474e`, it kept up, but at a p50 of 171 ms.
- So a busy host shows. On a 32-core VM whose cores waited 120 to 240 s for the host's in each minute, we ran the code before
  and after the first table alternately, for 15 s each. p99.9 was 6,713, 220 and 570 ms before, and 378, 395 and 2,214 after.
  On 16 of its cores it was 3,844, 6,664 and 6,222 before, and 736, 680 and 934 after.
- `crypto/tls` allocates once for each record that it reads, so with TLS a collection still holds up the connections.
- Several calls in one write would cost far less. We left that alone, since it is not what a stock client sends.
