# What the API costs a bet

**Partly replaced.** A single call now takes [HTTP/2 of our own](cost-of-a-call.md).

## Problem
We want 500,000 bets a second at 12 CPU seconds a million, which is 12 µs a bet over all
nodes. The design notes put one gRPC call at 22 to 64 µs, so a call for each bet cannot get
there, and even on a stream the gateway should take only a small part of the 12.

## Measured
`go test -run '^$' -bench . ./internal/server/gateway` on one core of an AMD EPYC, on a machine that
was busy with other work. It runs the whole handler (token, decoding, validation, admission,
encoding, metrics) with no socket and a backend that costs nothing. Streams carry 100 bets a
message. The two stream rows were run alternately, four times each.

| Path | CPU for a bet | Allocations |
| --- | --- | --- |
| One JSON call | 25 to 33 µs | 106 |
| Stream, Connect's own codec | 1.7 to 1.9 µs | 5 |
| Stream, codecs generated by vtprotobuf | 0.7 to 1.0 µs | 5 |

Four of the five allocations would go if strings pointed into the message and items came
from a slab. But decoding is only a third of the profile, and a key that points into a
message keeps the whole message alive for as long as anything holds the key. We did not try it
[until later](#at-500000-bets-a-second).

About half of a JSON call is `protojson`. At 60,000 calls a second the handler needs under two
cores across the cluster, so we kept the library rather than write a second JSON parser.
On a real socket that [proved too hopeful](calls-that-travel-alone.md).

## Chosen
- Generated codecs. They do not check UTF-8, so an error that echoes a client's key cleans it
  first: otherwise one bad item would make a stock client drop every answer in the message.
- No timer on answers. The sender takes whatever is ready, so messages grow with load.
  (A very busy node [now waits a little](calls-that-travel-alone.md).)
- Answers are built in a slab that the stream keeps, and allocate nothing.

## Two defaults that were wrong for us
Connect answers an oversized message with `resource_exhausted`, which our API defines as
"send it again". The gateway bounds messages itself, and says `invalid_argument`.

Connect ignores JSON fields that it does not know, so a misspelt `notAfter` would place a bet
with no deadline. The gateway refuses them. The price is that servers must be upgraded before
JSON clients use a new field.

## At 500,000 bets a second
We had put the gateway and HTTP/2 at 6.5 µs a bet, from a run at a sixth of the rate. `perf` over the real run found 3.0, of
which decoding was 0.5 and `net/http`'s own goroutines 1.2. `22efc9d` changed these together:

- **A batch is decoded into the last one's items,** and an item's strings point into one copy of its own bytes. So a key keeps
  alive its item and not its message. That is one allocation where there were five, and two for an answer in the SDK. Anything
  unusual goes to the generated code, against which it is fuzzed.
- **A message of answers is one frame.** `net/http` used to cut it at 4 KiB.
- **Room on the node is claimed once for a batch,** not once for a bet.
- **The load has three senders where it had six,** and lingers as long as before, so it sends half as many messages. The SDK
  finds an answer's request in a slice and not a map, and each core keeps to one buffer of the history.

`homeward drill peak --copies 1 --rate 500000 --hot-rate 25000 --duration 12s`, on a quiet 32-core VM, alternately. The two
sides differ only in the gateway, the SDK and the load:

| | CPU seconds a million bets, all nodes | p50 | p99.9 |
| --- | --- | --- | --- |
| Before | 13.7, 12.1, 12.6 | 69, 67, 68 ms | 97, 87, 87 ms |
| After | 10.3, 10.3, 11.6 | 68, 67, 68 ms | 88, 88, 90 ms |

In profiles on 20 cores, which other changes also lay between, the gateway went from 3.0 µs a bet to 2.6, and the load from 5.1
cores to 3.6. So the profile explains only part of the gain, and we have not traced the rest.

We did not try grpc-go's transport. `net/http`'s goroutines now take 1.0 µs a bet, half of it in system calls, which any
transport makes. And one HTTP/2 connection may carry gRPC and Connect calls alike, so a port cannot choose a server for it.
