# A client that does not make a bad moment worse

**Partly overtaken.** The SDK now holds bets back by [credits](credits.md), which replaced [one rule for load](overload.md).

The SDK has to hedge within a few milliseconds of 120 ms, tell a dead node from a
shard that is moving, and send 600,000 bets a second for `homeward load`.

## The shape

- **A request has one leg for each region, and a leg carries one attempt.** A shard that
  holds its requests for two seconds gets two copies of each, never more.
- **A node is judged by itself, not by any one request.** It has failed when it has sent no
  answer at all and has let a probe wait 120 ms. Silence is counted in ticks that a stalled
  process misses, so a client that was itself paused condemns nobody.
- **A failed node is knocked at on new connections,** because a machine that lost power may
  never reset the old ones. The old ones are kept if they speak first, so the audit still
  sees what a paused owner says on waking.
- **Alarms sit in a wheel of 1 ms slots and are never cancelled.** Nearly all are hedges that
  will not be needed. The wheel has since been [timed and deleted](timer-wheel-and-protobuf-shortcut.md).

The tests run real gateways on `testing/synctest`'s clock, so they check these times exactly.
One of them showed that a bet stranded on a dead node was passed at once to that node's
neighbour, which was just as dead. It now gives the other region its turn first.

## Four ways in which it fed on its own delay

The figures are from runs of 3 to 6 s of `homeward load` against six real gateways, whose
backend only waited 50 ms. The machine had 32 cores and other work on it, from an eighth to
four fifths of them. So the figures show directions, and are not benchmarks.

**Small batches.** At first a stream's writer left as soon as anything was queued. Once the
load fell behind, it woke a writer every few bets, and fell further behind. An execution trace
put 41% of all scheduling delay on those wake-ups. Over 3 s:

| Rule | p50 at 60,000/s | p50 at 600,000/s | Client CPU at 600,000/s |
| --- | --- | --- | --- |
| Write at once | 51.5 ms | 570 ms | 35 s |
| At most two small batches a millisecond (kept) | 52.0 ms | 89 ms | 25 s |
| At most one | 52.5 ms | 97 ms | 23 s |

With the machine quieter, the rule that we kept held 600,000 bets a second for 6 s at a p50 of
52.8 ms and a p99.9 of 90 ms.

**Hedges** (replaced by [the rule for load](overload.md)). An overloaded cluster is slower than 120 ms in both regions, so every request is
sent twice. A cap on hedges would be wrong, because a region that is cut off makes half of all
requests hedge for as long as the cut lasts. The difference is that those hedges win. So only
a hedge that loses is charged, and when the debt is large, hedges wait eight times as long.
This is reasoned and unit-tested. We did not measure it by itself.

**Connections.** With one JSON call per bet at 60,000 a second, throughput fell to between 3,000
and 12,000. Our first guess was the cost of dialling, and making each call wait 1 ms before a
new connection did not cure it (and broke the test of hedge timing; it is now a token bucket).
A profile and `ss` then showed the process at its limit of 20,000 open files, where every call
failed and redialled. Connections are now bounded for the client as a whole: half are reserved
evenly, so that a silent node cannot take them all, and half go to whichever node is busy.

**Goroutines for each call.** HTTP/2 needs no more files, but it managed 15,000 to 22,000 calls
a second where HTTP/1.1 managed 22,000 to 41,000. `net/http`'s Transport hands each HTTP/1.1 call
to two more goroutines, so we tried a small pool that calls in the caller's own. At 25,000 calls
a second for 3 s, two alternating runs each:

| Pool | p99 | Client CPU |
| --- | --- | --- |
| `http.Transport` | 77 ms, 77 ms | 25 s, 27 s |
| Our own (kept) | 58 ms, 59 ms | 21 s, 21 s |

It then kept up with 60,000 calls a second, at a p99.9 of 198 ms and some 170 µs of client CPU a
call. That is still ten times a bet on a stream. [Later work](calls-that-travel-alone.md) made
such calls cheaper, and put reads on a stream.

Lone calls have since been spread over a region's nodes, so three quarters of the connections are now reserved, and a hedge
waits while its node is past that share. [The runs](calls-that-travel-alone.md#the-whole-peak-a-call-at-a-time).
