# The timer wheel and the protobuf shortcut

2027-01-04. The wheel has since come back: this trial had no surge, in which the timers [took 30% of the load's CPU](overload.md).

- **Decision:** both are deleted. `07b91c2` still has them, as `client/wheel.go` and `internal/codec/wire.go`.
- **The number:** at 500,000 bets a second, p99.9 was 73.9 ms with the wheel and 75.8 without; 72.1 ms with the shortcut and 70.0 without. Both differences are within the spread of the runs.
- **Price:** without the wheel, a client at that rate spends about 1.8 µs more CPU a bet. The shortcut's saving did not show at all.

## The problem
Both replaced a library, and neither had been timed against it in a running cluster. The wheel held the SDK's hedge timers in slots of
1 ms, in place of `time.AfterFunc`. The shortcut decoded batches of bets and answers by hand, with fewer allocations than the generated
code: 228 lines of a second parser for bytes from outside.

## Measured
Each removal was timed against `07b91c2`, alternately, three times, on an otherwise idle machine with 32 cores:

    homeward drill peak --seed 1 --duration 20s
    homeward drill peak --seed 1 --duration 20s --copies 1 --rate 500000 --hot-rate 25000

The tables give medians and ranges. "The drill's CPU" is that of the process which holds the SDK, and includes the audit. Every run decided all of its bets, with no handover.

| | With the wheel | `time.AfterFunc` |
| --- | ---: | ---: |
| The peak: p99.9, ms | 46.6 (46.0 to 51.6) | 46.1 (46.1 to 47.0) |
| The peak: the drill's CPU, s | 72.0 (68.5 to 76.1) | 70.5 (70.2 to 71.1) |
| 500,000 a second: p50, ms | 55.7 (54.9 to 55.8) | 55.9 (55.3 to 56.2) |
| 500,000 a second: p99.9, ms | 73.9 (70.9 to 78.8) | 75.8 (72.8 to 76.7) |
| 500,000 a second: the drill's CPU, s | 245 (231 to 259) | 263 (254 to 267) |

| | With the shortcut | Generated code |
| --- | ---: | ---: |
| The peak: p99.9, ms | 46.0 (46.0 to 63.7) | 46.0 (45.5 to 47.2) |
| The peak: the nodes' CPU, s | 160 (159 to 161) | 160 (159 to 161) |
| 500,000 a second: p50, ms | 55.1 (54.9 to 56.5) | 54.8 (54.8 to 55.4) |
| 500,000 a second: p99.9, ms | 72.1 (71.9 to 86.7) | 70.0 (70.0 to 72.0) |
| 500,000 a second: the nodes' CPU, s | 97.6 (95.0 to 107) | 96.7 (95.4 to 101) |
| 500,000 a second: the drill's CPU, s | 241 (234 to 259) | 247 (244 to 258) |

The slowest run with the shortcut was the first, during which the machine waited for its host.

## The JSON shortcut stays
What is left of `internal/codec` reads and writes a bet as JSON without `protojson`. We timed `32f844f` against the same code with
`AppendJSON` and `ReadJSON` calling the library at once, in the same way, with `drill peak --protocol json --seed 1 --duration 20s`.

| | With the JSON shortcut | `protojson` |
| --- | ---: | ---: |
| p50, ms | 43.6 (43.0 to 46.1) | 46.7 (45.7 to 48.8) |
| p99, ms | 61.8 (61.0 to 82.7) | 121 (79.4 to 194) |
| p99.9, ms | 85.3 (74.2 to 116) | 177 (116 to 254) |
| The nodes' CPU, s | 276 (274 to 281) | 288 (287 to 288) |
| The drill's CPU, s | 150 (149 to 159) | 167 (166 to 168) |

It halves the tail, and the library's median misses the 150 ms that we hold this load to. The gateway and the load both use the
shortcut, so this does not say how much of the gain a stock client would see.

## What we did not time
The two removals together, a client with few cores, and a fault, when tens of thousands of timers fire at once and each now starts a goroutine.
