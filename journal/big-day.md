# The big day: a load that one machine can offer

2027-01-08. This stands. [Rests](rests.md) ended the collapse that it describes.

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
the socket's error to itself until that node is started again. The big day's busy streams later did the same. Every other client, and every link between nodes, still goes through the relay.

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

**By then no whole day had run at full scale.** The whole two minutes ran at `--scale 0.05`, on four busy cores: every answer was right, and the load and the audit held 3.2 million requests in 1,785 MB.
In proportion, the 160 million of five minutes at full scale would take 90 GB. That is an upper bound, since part of it does not grow.

## At full scale
[Performance](the-figures-of-2920495c.md#the-big-day) has the whole days. The rate between bursts now holds. A burst does not, and nothing in the nodes was changed.

**The collapse between bursts was partly the machine's.** On a new VM, `9a5b947c` decided 34,000 bets in its first second, and the host kept the cores waiting for 127 s in a run of 47.
On the next we first had 16 `dd` fill 2 GB each, which took 190 s of system time. The same build then kept up for three seconds, until the host took 22% of the CPU.
Those were two VMs, so this shows less than an alternation would. Every later run had its memory touched first.

**Each option,** in one run of `--scale 0.6 --duration 36s`, stopped before the first fault and so not audited. Its burst is 150,000 bets a second for 1.5 s, on heaps that are only 6 s old.

| | The load's and the relay's cores before the burst | The burst's worst second, p99.9 in ms | Waited for the host, s |
| --- | --- | ---: | ---: |
| As it was | 4.9; 3.2 | 2,370 | 14 |
| The load has 10 threads, and not 32 | 4.5; 3.3 | 1,376 | 3 with the next |
| And 4 GiB of ballast, with its room in huge pages. Call this L | 4.0; 3.4 | 830 | |
| L, with the load, the relay and each region on cores of their own | 3.8; 2.5 | 1,274 | 1 |
| L, with two threads for the relay. It added 8 ms to the median | 4.0; 2.0 | 923 | 1 |
| That, with three for a node and eight for the load | 3.8; 2.0 | 1,382 | 2 |
| L, with the nodes' heaps in huge pages, and `GOGC=400` | 4.2; 3.5 | 194 | 4 |
| *On another VM:* L, with those huge pages alone | 4.2; 3.4 | 302 | 10 |
| **L, and streams that skip the relay. Kept** | 3.9; 3.1 | 2,615 | 5 |
| That, with `GOGC=400` | 3.8; 3.1 | 146 | 9 |

So what we kept saves about a core, and shows no sure gain in a burst. Its run also had `GODEBUG=gctrace=1`. At scale 0.5, without that, it had 1,162 ms.
Only the nodes' memory moved the burst much: fewer collections, or huge pages. The kernel gave those only on request (`madvise`). `GOGC` was set for the load and the relay too.

**Neither became a default.** The gateway's guard learns the live heap from collections, and the bounds on a node's memory were tested with a heap that doubles.
And we got huge pages by allocating a gigabyte, advising the kernel and freeing it, which the runtime may choose to zero. A floor under the heap's goal, of a few hundred megabytes, is the next thing to try.

**Where the cores go.** Between bursts at scale 1, by `top`: the load 5.3, the relay 2.6, the two busiest nodes 2.3 each, the other six 1.6 each, and the witnesses 0.4 each. That is 23.4.
In a burst the load takes 7.8 or more, and no node passes 2.5 of its four threads. `vmstat` then still shows 18% idle or waiting for the disk, beside 40 runnable threads. We did not find out why.

The profile of the collapse at `9a5b947c` has no single peak:

| The full nodes | | The load | |
| --- | ---: | --- | ---: |
| The loop | 37% | Starting single calls, half of it their writes | 26% |
| Reading HTTP/2, and starting calls | 16% | Reading their answers | 9% |
| Writing it | 9% | Reading the busiest kind of stream | 14% |
| Searches for old keys | 8% | The SDK's timers | 8% |
| The collector's own workers | 6% | The collector's own workers | 7% |
| Allocation, within the above | 11% | Allocation, within the above | 12% |

**The backlog does not clear.** After the first burst at scale 1, no second decided more than 150,000 bets, and from 51 s to 100 s most decided under 100,000. Some bets of that burst waited for two minutes.
The day sends every refused bet again until it is decided, even long after its `notAfter`. Also, by the code, reads take no credits, and the SDK hedges a read after 120 ms even if its node is answering.
So a late cluster may get three quarters of its requests twice. We did not measure that. The drill exited with 1, and we did not keep the last lines of its verdict.

**One market,** with `peak --nodes 1 --copies 1 --markets 2 --rate 450000 --hot-rate 450000 --duration 8s`, on a quiet host: 256,000 in the first second, and then 386,000 to 483,000.
The backlog stayed, with a median of 220 to 390 ms. It was not profiled, and we stopped its audit.

**Little of the cost follows the load.** At a fifth of the scale the nodes still take 10.2 cores, and the relay 2.7.

**The peak was not timed again at `72377588`.** Our own time limit stopped one run of a minute, with `--not-after 5s --readers 1`, during its audit, and we kept no figure from it.

## What should make us decide again
A load that falls behind at full scale while the nodes keep up. Most of its requests are reads through the SDK, so a lean stream would come next, or a second machine.
