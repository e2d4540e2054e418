# The big day: a load that one machine can offer

2027-01-08. This stands.

- **Decision:** `drill big-day` makes each bet from its slot's number, and sends single calls through a transport of our own, under the stock client's rules, straight to the nodes.
- **The number:** at the peak as one JSON call a bet, the load takes 1.0 core, where `net/http` took 10.0 and fell behind. On streams it takes 0.9.
- **Price:** about 900 lines of HTTP/2 and JSON in the lab. An answer waits up to 1 ms to be read, which counts as latency.

## The problem
Every drill timed the easiest bet: on a stream, with no deadline, on a market with no cap. The big day asks for 430,000 requests a second, and a million in a burst, of which
125,000 are calls of their own. The load, the relay and eleven nodes share 32 cores. At 167 µs a call, a stock client would need 21 of them for a burst's calls alone.

## The client
`homeward drill peak --protocol json --duration 8s`, on 32 idle cores. Each row is one run, so trust only the large differences.

| The load's client | Its cores | µs a bet | p50, ms | p99.9 |
| --- | ---: | ---: | ---: | ---: |
| `net/http`, through the relay. It is still there as `json-stock` | 10.0 | 167 | 611 | 2,220 |
| x/net's framer, with callbacks, a short cut for a bet's JSON, and no relay (`752984a`) | 3.3 | 55 | 52 | 107 |
| That, with its sockets read once a millisecond | 1.0 | 17 | 51 | 73 |
| *The SDK's streams* | *0.9* | *15* | *47* | *62* |

Between the second row and the third the nodes got [their own HTTP/2](cost-of-a-call.md), which sends answers in fewer writes. So the third row's gain is not all the poller's, and its tail is mostly the nodes'.
Each figure includes making the bets, keeping the history and polling the nodes' status.

**The first lean client was not lean.** It kept a goroutine and a context for each attempt, and `encoding/json`. At 6,000 calls a second on a busy machine it took 0.5 cores against
`net/http`'s 0.7, and the second version 0.3. JSON was 25% of its profile, contexts 10% and growing stacks 7%. `69aa67c` has it.

**The second was no cheaper at a high rate,** as we had guessed that it would be. With 32 threads to spare, Go's runtime wakes one for nearly every packet: 41% of the profile was the scheduler.

**The rules for trying again were not written again.** `lean` is a transport under `stock`, which chooses the node, hedges and backs off. That leaves a timer for each call.
In five small runs, the slowest bets of a region's loss were within 25 ms of each other as batches, as gRPC and as JSON.

**The relay is there to hide a death,** and for a client it adds no delay. It would spend two writes and four reads on each call. So the drill, which knows whom it has killed, keeps
the socket's error to itself until that node is started again. Every other client, and every link between nodes, still goes through the relay.

The peak's calls wait 1 ms to share a write, which flatters a node. The big day's do not: they take their 512 connections in turn, with a write each.

## Threads
The rig gave each of eleven nodes two threads, and the relay all 32. At full scale all eight full nodes sat at 1.8 cores. One run each of `--scale 0.4 --duration 12s`:

| Threads | The relay's cores | The nodes' | p50 of all bets, ms | p99.9 around the kill; the wipe |
| --- | ---: | ---: | ---: | ---: |
| 2 for a node, and 32 for the relay | 4.6 | 9.9 | 69 | 664; 672 |
| 4 and 4, as the big day now has | 2.4 | 11.9 | 63 | 503; 512 |

Not built: to read the relay's sockets at intervals too. It would lengthen the round trip, which every other figure rests on.

## Old keys, with no memory
30,000 retries a second need old bets to repeat. A sample of them would soon be in every node's caches, and to keep all 37 million of five minutes would burden the load's collector.
Instead time is cut into slots of a microsecond, and a slot's number seeds all that is in it. A retry draws an earlier slot and makes its bet again. So each bet of the day is equally likely, whichever way it first travelled.

## How the limits are read
- "Any 10 s" is a window that moves by a second. It has the 250 ms if any of it is in a burst, or between the wiped region's start and its being redundant. To catch up with its disks is no rebuild.
- A close takes effect at its record's `decidedAt`. Every close is held to the 400 ms, even one whose region has just died.
- The hot markets' homes alternate, and are not drawn. So each loss takes the hot market's owner, in every run.

## What it showed
All on 32 idle cores, one run each. The first three were stopped after 30 s, before any fault, and so were not audited.

| Build | Scale | Between bursts | The nodes' cores | The busiest node's profile |
| --- | ---: | --- | --- | --- |
| `752984a` | 1 | About 30,000 of 100,000 a second decided | 1.8 each, of 2 | The loop 27%, HTTP's handlers 18% and its writes 9%, the index 7% |
| `752984a` | 0.4 | p50 67 ms. A burst stopped at 60,000 of 100,000 | 1.3 to 1.6 | The loop 26%, handlers 18%, writes 12% |
| With credits and our HTTP/2 | 1 | 31,000 to 95,000 a second, and p50 of 2 to 5 s | 1.4 to 2.2, of 4 | The loop 28%, HTTP/2 23%, allocation 13%, the index 8% |
| The same | 0.4 | p50 54 ms, or 51 with 6 shards a region | 11.9 in all, or 9.6 | |

The hot market's owner does not seem to be the limit: the busiest node used at most 1.6 times the CPU of the idlest. Each witness took 0.3 to 0.5 cores, and at full scale the load took 8.

**No whole day has run at full scale.** The whole two minutes ran at `--scale 0.05`, on four busy cores: every answer was right, and the load and the audit held 3.2 million requests in 1,785 MB.
In proportion, the 160 million of five minutes at full scale would take 90 GB. That is an upper bound, since part of it does not grow.

## What should make us decide again
A load that falls behind at full scale while the nodes keep up. Most of its requests are reads through the SDK, so a lean stream would come next, or a second machine.
