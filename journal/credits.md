# Credits from the server

2027-01-08. [The line](the-line.md) has replaced this, whose code was last at `3e7665db`. It replaced [the rule by expected wait](overload.md), whose code and tests were last at `de3b2197`.

- **Decision:** a write needs a credit before it joins any queue. A node has as many as it answers in its horizon, and tells each stream its share.
- **The number:** offered 900,000 bets a second, four cores decided 277,000 to 334,000 in time, and no owner changed. `ccb1f64` decided 28,000 to 185,000.
- **Price:** in an overload a retry can be refused though its key has a record. The goals for single calls and for a second token were [missed](#what-is-missed).

## The problem
The last rule began only once answers were late, and it sat behind the replica's queue. A surge filled that queue and the sockets first, so a refusal took as long as an answer.
It also had to guess from the waits whether it met a queue, a long path or a failover. Each wrong guess was a bug, and each fix added a state.

## The rule
Each answer earns one credit, and credits fade over the horizon *H*. With all *S* credits in use and a wait of *w*, they change by *S/w − S/H* a second. So they grow while writes
are quicker than the horizon, and settle where the wait equals it. No write carries a time.

The horizon is 1.5 paths and 70 ms. The path is worked out from the peers' probes and syncs, by the release rule. A slow witness counts only while a majority needs it.
[The architecture](../docs/architecture.md#too-much-load) has the spare credits, the shares and the parking.

## The options
"Busy" marks runs on two or three cores of a machine that was itself overloaded, one run each. They show a direction, and no more. The model is that of `internal/core/credit`'s tests.

| Question | Option | Outcome |
| --- | --- | --- |
| Where | In the gateway | Not built. The simulator has no gateway, and each way in would have to call it |
| | **In front of the inbox** | Every call passes there, on the goroutine that read it, and the simulator checks that no credit leaks |
| The path | The present round trip, and the average sync | Busy: a path of 40 ms read as 200 to 380, so credits grew with the queue. 3,800 bets a second were in time, of 300,000 |
| | **The least of each in about a second** | Busy: 40 to 120 ms, and 52,600 in time |
| | With a round trip that includes the queue of bets | On a thin link with no witness: 2,521 bets a second accepted, and a gap of 1.6 s. The last rule gave 2,210 and 0.4 |
| | **With that of the probes alone** | 3,216 and 3,980, with gaps of 0.3 s |
| Spare credits | 16,384 | Model: as a flood began, 3.6% of four seconds of the others' bets were refused |
| | 7,168 | Model: a rise from nothing to 250,000 a second met 199 refusals |
| | **8,192** | Model: under 1%, and none |
| | They fade with time while writes are late | Model: a stall of 250 ms refused 1,052 writes |
| | **A late answer uses one up, and time only after a second** | Model: none. Without that last part, a starved core made a write wait 7.4 s |
| | **Twice the earned credits, if that is more** | Model: 150,000 a second ride out a stall of 200 ms. It came after the timings below |
| A stream's grant | By what it has in the node just now | After a bunch of answers, each of ten streams could be granted half of everything. At ten times capacity the nodes had to refuse 292,000 bets, and p99.9 of the refused was 218 ms |
| | **By its part of the recent answers** | 169,000 and 170 ms, with other changes in between |
| | Sent to every stream | A client that read the answers by hand took the new fields for answers. **A stream now asks** |
| Cold retries | They hold their credits | Not run. By Little's law, 10,000 a second that wait a second would hold them all |
| | **Parked once newer writes overtake them** | Model: no new bet is refused beside those |
| Refusing a single call | Connect writes each error | 9.7 µs as JSON and 7.5 as gRPC, which is more than the core spends on a bet |
| | **The last one is copied** | 28 and 23 ns (`BenchmarkWritingARefusal`) |
| The queue in the sockets | Refuse the calls of a connection that has not been emptied for 100 ms (`50b96707`) | At twice capacity the backlog still grew, and nothing was decided for 4 s. Told after 8.2 s, against 11.4 before it and the copying. **Taken out** |
| | Carry credits in HTTP/2's limit on streams | Not built. Clients open more connections, or queue unseen, and a suspension would wait with the bets |

## Measured
On VMs of 32 cores, with the nodes on four. Each run was audited and passed. The host kept the VM's cores waiting for 0 to 39 s in all during a run, and least in each third run.
The new build also has this release's other changes, such as fewer shards, so the gain in throughput is not all from credits.

    homeward drill overload --cores 4 --rate 300000 --hot-rate 125000 --markets 50000 --fault-at 2s --outage 8s --duration 14s

| Alternately | Goal | `ccb1f64` | Credits |
| --- | --- | --- | --- |
| Capacity in a closed loop, a second | | | 252,000; 263,000; 336,000 |
| Decided in time | 90% of that | 28,000; 85,000; 185,000 | 277,000; 290,000; 334,000 |
| p99.9 to be told, ms | | 5,837; 3,912; 1,430 | 526; 477; 550 |
| p99.9 to be refused, ms | 100 | | 22; **101**; 70 |
| Changes of owner | 0 | 44; 0; 0 | 0; 0; 0 |
| Back to normal, s | 2 | never; never; 0.9 | **never; never; never** |

The closed loop keeps to the credits too, and runs first, on colder heaps. So it can show less than the surge does.

| One run each | In time, of capacity | p99.9 refused, ms | Changes of owner | Back to normal, s | Others in time |
| --- | --- | --- | --- | --- | --- |
| `overload --times 10` | 103% | **170** | 0 | **never** | |
| `hot-surge --times 3`, at the first version of credits | 98% | 13 | 0 | 0.2 | 99.996% |
| `token-surge --times 3`, at that version, with the others at half of capacity | 126% | **113** | 0 | 0.2 | **67%** |
| The same at the last version, with them at a quarter; busy | 98% | **237** | 0 | 0.3 | **72%** |
| `overload --times 2 --protocol json`, at the first version | 5% | 11,428 | 0 | **never** | |
| The same at the last version; busy | 2% | 7,274 | **9** | **never** | |

In `region-loss`, one run each, `fault_p999_ms` was **372** and the markets that stayed had 180 ms, against goals of 350 and 200. With a JSON call for each bet they were 336 and **202**, and it passed `--strict`.

With North dead and syncs of 260 ms at the witness, the nodes took the path for 700 ms, and refused none of 5,000 bets a second.
Forty closes in an overload, on two cores and busy, took 186 ms at the median. Three took over 400, and the longest **559**.

## What is missed
This was before [rests](rests.md), which has what was done about it.

- **Back to normal.** "Never" means that some bet was refused or late in the run's last second. Two seconds after the surge the median was 56 to 81 ms again, but p99.9 was 94 to 246.
  We guess that a hiccup used up the hot market's spare credits, and so gave a busy node more. That has not been timed on a quiet machine. Two busy runs were normal after 0.1 and 0.3 s.
- **A second token.** The loss is mostly on the hot market's shard. We did not split it into refused and late. By arithmetic, the first token needs about half of the credits of that market's
  entrances, which is its share, and the supply dips below that with each bunch of answers. A token that is not the largest could be let to ignore what the largest holds. That was not built.
- **Single calls at twice capacity.** Reading a call and writing its answer is half of a node's work, so refusing them all only just keeps up. The queue then stands in the sockets and the client,
  where no credit is asked for, and calls reach their time-out. The load fell behind too. In the busy run owners changed, and we did not keep its logs.
- **Owners.** Every change whose cause we read came with a node that stepped aside as starved (`cause=cpu`, a delay of 190 to 340 ms). With the SDK, credits keep the turns short enough.
  It still happened on hosts that starved the VM, and once in five quiet runs of the first version. Nothing tells a node that is busy from one that is kept from running.

## When to decide again
If single calls must bear twice their capacity, give each connection a budget of the node's time, and drop what has outlived its time-out unread.
If a node that is merely the busiest is seen to step aside, count the CPU that it used against its lateness.
