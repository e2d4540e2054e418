# The HTTP shortcut

2027-01-04

- **Decision:** it is deleted. Every request goes through `net/http` and Connect. `386dcee` still has it, in the gateway's `express.go`, `desk.go` and `giveback.go`.
- **The number:** at the peak as one JSON call a bet, it saved 1.0 ms at p50 and 6 ms at p99.9, against a promise of 400 ms.
- **Price:** such a load costs the nodes 19% more CPU, which is 2 cores in all at 60,000 calls a second. On a busy host p99.9 was 116 ms, not 73. Streams never used it.

## The problem
The shortcut took an HTTP/1.1 connection over at its first JSON bet, and read later requests itself. The review of `0ee9350` sent
79 odd requests with and without it, and five got different answers. In three, it recorded a bet that the libraries refuse: one with
an invalid `Host`, one whose `Connect-Timeout-Ms` was 0, and one whose time-out had too many digits.

Our checks missed this because they held the shortcut to `http.ReadRequest`, the parser. But the server checks more than its parser
does, and Connect more again. The fuzzer asked only that whatever reached the node was a valid bet, which these were.

## What it gained
We timed `386dcee` against the same code without the shortcut, alternately, on an otherwise idle machine with 32 cores:

    homeward drill peak --protocol json --duration 25s --seed 1

| Median of three runs (range) | With the shortcut | Without |
| --- | ---: | ---: |
| p50, ms | 41.7 (41.3 to 42.4) | 42.7 (42.4 to 43.4) |
| p99, ms | 50.0 (47.6 to 199) | 54.3 (53.6 to 58.3) |
| p99.9, ms | 58.8 (53.5 to 320) | 64.5 (62.9 to 68.4) |
| The nodes' CPU, s | 282 (282 to 285) | 335 (333 to 336) |
| The largest node, MB | 328 | 325 |

The run with 320 ms was the first on a fresh machine, and only its first second was slow. Every run decided all of its bets. The SDK
recognises the usual head of an answer without parsing it, so we gave it the library's head for the runs without the shortcut.
Otherwise the load would have paid for the change too.

A later comparison, of `cf19998` with `dea5f7f`, ran on a machine whose cores waited several times as long for their host's. There the gap
was wider: p50 was 44.4 ms with the shortcut and 49.9 without, and p99.9 was 73 (66 to 94) and 116 (102 to 117). The second commit also has the
bounds on hostile clients, which made no such difference when timed alone.

A bettor cannot notice 1 ms in 42, or even 5, and every run without the shortcut kept p99.9 within our goal of 150 ms. An operator who is short
of CPU gains far more from streams. We did not time a machine with too few cores, where [the earlier figures](calls-that-travel-alone.md)
suggest that the shortcut mattered more.

The other option was to keep it for one strict spelling of a request. That would still be a second HTTP server, with its own deadlines,
shutdown and queue, and every [bound on hostile clients](hostile-clients.md) would have had to be built twice.

## A wrong guess
We expected that deleting it would leave no differences. Two were left, because `net/http` treats a connection's first request
differently from later ones. It accepts up to 4 KiB more headers later, so the gateway now checks the size itself. And it ignores
an empty line before a request only after a POST. The gateway now ignores one before the first request too, as RFC 9112 advises, but
only on a plain port: under TLS that request still gets a 400, and records nothing.
