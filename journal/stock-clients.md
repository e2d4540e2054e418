# One call for each bet, from stock clients

2027-01-05. The method stands, but [HTTP/2 is now our own](cost-of-a-call.md). It overtakes [Calls that travel alone](calls-that-travel-alone.md).

- **Decision:** the path that most users take is measured with Go's own `net/http` and with grpc-go. Nothing in the server or the SDK serves the load alone. HTTP/2 gets a write scheduler that ignores idle streams.
- **The number:** on separate machines, the peak's p99.9 was at most 101 ms, as JSON and from grpc-go, against a goal of 150. Through a region's loss, markets that stay had a p99 of at most 218 ms, against 250.
- **Price:** a stock client costs twice the CPU of the tuned one. One machine of 32 cores can no longer carry the peak and a storm that way, so `drill region-loss --protocol json` is worse than at `0ee9350`.

## The problem
`--protocol json` used to send through a hand-written HTTP/1.1 client, plugged into the SDK by a hook. It routed like the SDK, compared an answer's
head without parsing it, and had the server drop its `Date` header so that it could. No user has such a client, so its figures said little. The review of
`26e6541` also gave us a regression in that drill: a median of 620 ms against 62 at `0ee9350`, and 2.3 to 3.9 s for markets that stay against 1.1.

Deleted: that client, the hook, the SDK's spreading of lone calls and its rule for saturated nodes, the client's half of the JSON shortcut, and the dropped header.
`internal/lab/stock` replaces them. It knows which nodes are ready, and nothing of shards. `bench/grpcload` gives it grpc-go.

## The regression
In the storm, three nodes take 100,000 calls a second, and the drill gives each four cores. At `0ee9350` they used 2.5 of them, and the whole machine
about 21 of its 32. Between the two commits [the HTTP shortcut](http-shortcut.md) was deleted, which cost 19% more CPU at the plain peak, and made every connection's goroutine
allocate again. That page says that it did not time a machine that is short of cores, and the storm is one. We think that this is the cause, but **we did not bisect it**.
The shortcut recorded bets that it should have refused, so it stays deleted.

## Two costs that grew with the calls that were open
A failover multiplies the open calls by ten, so these fed a stall until it never ended.

**`net/http` walks every open stream after each frame that it writes.** Stock clients use one HTTP/2 connection for each node, so the calls that wait for a new owner slowed
those that did not. `BenchmarkCallsBesideOpenOnes`, alternately, twice each, on a busy machine:

| Calls that wait on the connection | `net/http`'s scheduler | x/net's random one (kept) |
| ---: | ---: | ---: |
| 0 | 195, 186 µs | 201, 218 µs |
| 4,000 | 437, 715 µs | 175, 194 µs |

That scheduler is deprecated, and from Go 1.27 it is ignored without a build tag. A test fails if it is. Allowing fewer streams would work for `net/http`, which opens more
connections, but grpc-go would queue the staying markets' calls behind the moving ones.

**Go's collector is quadratic in the goroutines that wait for one mutex.** Shrinking each one's stack walks the list of all of them. In a stalled load that was 72% of the CPU:
every call's context had one parent. The gateway's budget was the same shape, with a lock that each call took several times, and now has none. We saw this in the load, and never in a node.

## On separate machines
Rented VMs with packets of 1,500 bytes, and TLS: six nodes of 8 cores in each region, a witness of 4, and six load machines of 8. Their hosts took up to a third of some VMs' time.
Each run is 19 s of the peak on a fresh cluster, first second included, and then North is cut off from everything for 13 s. There is no storm.

    homeward load --cluster cluster.json --protocol json --part I/6 --seed 5 --start T --duration 32s
    go run -C bench ./grpcload -cluster cluster.json -part I -parts 6 -seed 5 -start T -duration 32s

| Build | Client | p50 | p99.9 | Markets that stay: p99 of the worst second | Audit |
| --- | --- | ---: | ---: | ---: | --- |
| **`ffd0bb0`** | JSON | 52, 52 | 95, 101 | 218, 200 | passed |
| | grpc-go | 51, 52 | 84, 100 | 193, 203 | passed |
| Earlier, on other VMs, while the pacer stretched its periods whenever it woke late | JSON | 60 | 165 | 310, and 515 seven seconds later | not run |
| | grpc-go | 66 | 133 | 257 | not run |
| | The SDK's streams | 50 | 88 | 198 | not run |
| That, with both experiments below | JSON | 64 | 116 | 253 | not run |
| | JSON, four nodes a region | 66 | 141 | 510 | not run |
| With no stretch, and gathered writes | JSON | 61 | 89 | 250 | not run |
| | grpc-go | 61 | 96 | 261 | passed |

On these VMs a node often wakes late with most of its cores idle, so the stretch cost 30 to 50 ms at p99.9 and saved nothing. It now goes by how busy the loop is.
The last VMs also lost less time to their hosts, and were 2 ms nearer to their clients, so not all of the gain at `ffd0bb0` is the code's.

A call costs a load machine about 185 µs. It costs a node about 150 µs at 5,000 a second and 90 µs for each further one, and the VMs' tunnels take as much again.
On the earlier VMs a call waited 10 ms longer than a bet on a stream, probably because two nodes in three must pass it to one that has its shard.

## On one machine
`homeward drill region-loss --protocol json --seed 1`, alternately, on a quiet machine with 32 cores. Every audit passed.

| | `0ee9350`, tuned client | `22c4247`, stock client |
| --- | ---: | ---: |
| Median, ms | 44, 42, 41 | 3,424, 71, 69 |
| Markets that stay, p99 of the worst second, ms | 633, 617, 612 | 2,834, 2,249, 1,870 |
| Cores in the storm: the load; each surviving node | 7.6; 2.5 | 13; 3.9 of its 4 |

The nodes answer about 93,000 of the storm's 100,000 calls a second, so a backlog grows for its ten seconds. In the first run the load never caught up with its first second.
On loopback only, the load gathers its writes for a millisecond. Before that, and the two cures above, it answered under 3,000 bets a second here.

## What did not help
- **Gathering the node's writes** for 0.5 ms when a connection has many calls open. Built, and not kept: on the VMs a node used 2.0 cores after the loss with or without it.
- **Leaving an answer's last flush to `net/http`** saves a frame, and perhaps a tenth of the CPU. Built, and not kept: a client that does not read would then hold memory that nothing is charged for.
- **HTTP/1.1** (`--protocol json-http1`) is cheaper for a node, and dearer for `net/http`'s client, at 200 µs. On one machine it carried 30,000 a second, after four slow seconds of opening connections, and not 60,000.
- **Hedging every silent call.** The first stock load did, and woke each waiting call every 120 ms. One stall then doubled its load for good. Hedges are now throttled while the first node still answers, and [the advice](../docs/stock-clients.md) says so.

**Decide again** if users need more than 30,000 calls a second from a node of four cores. The profile is flat: a third is the handler, half of that Connect, and
the rest is HTTP/2 passing each frame between three goroutines. Only another HTTP/2 server would halve it.
