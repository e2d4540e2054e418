# What the API costs a bet

## Problem
We want 500,000 bets a second at 12 CPU seconds a million, which is 12 µs a bet over all
nodes. The design notes put one gRPC call at 22 to 64 µs, so a call for each bet cannot get
there, and even on a stream the gateway should take only a small part of the 12.

## Measured
`go test -run '^$' -bench . ./internal/gateway` on one core of an AMD EPYC, on a machine that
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
message keeps the whole message alive for as long as anything holds the key. We did not try it.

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
