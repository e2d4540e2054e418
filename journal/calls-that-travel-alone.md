# Calls that travel alone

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
