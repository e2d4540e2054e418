# Near capacity: a window that outlasts a hiccup

2027-01-05. This stands. It amends [the rule for load](overload.md), whose limits and horizons it replaces.

- **Decision:** keep the window for each shard, but judge a shard's speed over 600 ms and its lateness by its own usual wait. Hedges get a budget. Credits for each node were tried, and not kept.
- **The number:** at the edge of four cores' capacity, the median p99.9 of 23 runs was 3,887 ms before and 1,011 after. That is an improvement, and not a cure: at [the last timing](#the-last-timing) two runs of six on four cores missed 400 ms, and so did every surge of all markets.
- **Price:** the rule has more parts. A surge on one market alone decides about a fifth fewer bets, for a shorter queue.

## The problem
At `4335be2` a surge of 900,000 bets a second on four cores had a p99.9 of 590 to 2,230 ms, refused bets for seconds afterwards, and once moved shards. Those figures were given. The rest here were measured.

## Where the late bets wait
We sorted every bet by when it was due, logged each long turn, sync and collection, and had windows print their state as they refused.

| Place | Found |
| --- | --- |
| The load | It runs late only while it collects garbage: 80 ms with eight cores, and up to 200 with four |
| The SDK, its sockets and the gateway | Little. The traces of slow bets spend under 50 ms sending |
| The disk | The longest sync took 94 ms |
| The turns | **Here.** The cores are always full, so each of a bet's hops waits for one. In 36 s, 708 turns took over 40 ms, and the longest 265. Most late bets had entered at a follower |
| The collector | A cycle takes 18 ms on idle cores, and 130 to 350 on full ones. One in four was forced by the memory guard, straight after another |

So there is no one queue to shed from. The wait follows how many bets are in flight: a fixed 15,000, 25,000 and about 40,000 gave medians of 110, 150 and 185 ms, at 120,000, 150,000 and
195,000 a second. In each case p99 was about three times the median. The profile is flat, and nothing in it is over 6%.

**Leases were lost** when a node's heap grew quickly, in the first second of a load or of a surge. A turn then takes thousands of page faults, and three in a row may last 130 ms each.
A lease lengthens only after a late round, so it is still at its shortest. We lessened the inflow, and did not change the lease.

## What was wrong with the rule
Each of these has a test that the old rule fails.

- **It shrank just after a hiccup,** when the shard was well again. One of 170 ms had it refuse bets, although none took over 216 ms. It now goes by the better of its speeds over 100 and 600 ms, and begins to refuse only after a wait of four fifths of the budget.
- **In a surge, a hiccup made it grow.** A shard that answered fewer than usual was not "surging", and got the whole budget. The room now falls smoothly with the excess.
- **A healthy funded bet was always late,** at 95 ms. Late now means half as long again as the window's usual wait.
- **A stall as a surge began was taken for a failover,** and let in everything. While writes are being answered, a surge may now hold only a fixed burst more than the budget allows.
- **Retries counted as answers,** and used up the excuse for a silence.
- **A backlog looked like a surge,** which left room for just the usual load, so it never drained. Where refused requests come back, a surge now leaves twice that.

Beside the rule, a stumble had the SDK hedge up to 70% of its bets before any window knew of it. Hedges now draw on a budget that only winning ones refill. And the guard reads the runtime's last profile before it forces a collection.

## The options
On six rented VMs of 8 cores, whose speed varied twofold, each took every option in turn: 12 runs each, not audited. The load had only four cores, so the drill was cut down to
`overload --cores 4 --rate 200000 --hot-rate 83000 --fault-at 3s --outage 7s --duration 14s`, with a surge of four times and not six. The variants were patches, and have no commits.

| Option | Timely, against its VM's mean | p99.9 to be told, ms: least, median, most | Runs that moved a shard |
| --- | ---: | --- | ---: |
| The old rule | 1.16 | 494, 600, 1,444 | 3 |
| **The first two changes, and the budget for hedges** | 1.02 | 328, 425, 692 | 0 |
| That, and hedging even when the shard is known to be late | 0.98 | 353, 473, 968 | 4 |
| Credits for each node, added and cut by its delay against 110 ms, as in Breakwater | 0.78 | 283, 472, 671 | 2 |
| The second row with `GOGC=300` | 0.87 | 314, 475, 1,515 | 1 |
| With one worker for each turn | 1.00 | 333, 398, 911 | 1 |
| With a seal every 16 ms | 1.08 | 323, 421, 1,037 | 0 |
| With huge pages | 1.05 | 404, 498, 922 | 1 |

The credits were counted in the SDK, from the delay that a node would have reported, so the protocol was not changed. They answer a quarter fewer for no shorter a tail, and know nothing of markets.
One worker did not repeat its gain in a second trial. Longer periods had been [tried](wake-ups.md#the-options), and their gain here is within the noise.

Not built: shedding by age before decoding, since bets do not wait there, and decoding is 4% of the CPU. Nor does the SDK give up on a bet at 400 ms. That would meet the goal for being told, but only by
leaving in doubt bets that are about to be decided, and a caller who wants it can set a deadline.

## What failed on the way
- **Room for one and a half times the usual load** undid the shorter tail. In a second trial the median p99.9 was 645 ms, against 642 for the old rule. A client that does not resend now gets just the usual load.
- **A surge's aim of 80 ms for one market** is no more than a stand-in takes. After one region's loss in six, on separate machines, the hot market's window could not grow, and its bets waited 9 s. A stale clock in the SDK's timers added to that.
  A client that resends now aims at 130 ms or more.
- **The usual wait learnt from waits that had been cut short,** and a healthy window then refused for minutes. A review found that with random histories.
- **A longer aim, or the better speed, in a surge** decided 6 to 9% more, with a median p99.9 of 880 ms.

## Held-back bets go in their order
At first each bet that the SDK held back tried again on a timer, and competed with new ones. So an unlucky bet waited for as long as there was any backlog, and the tail followed
the time to recover and not the length of the stumble. Now a window has a line, and room goes to its head. A bet passes the line only if its own market has room and the head's has none.
One that has less than the window's budget left before its deadline loses its place, or [a lasting overload would have no bet answered](runs/review-after-funds.md#a-second-look).

These are in simulated time, with the real SDK against one queue (`test/sdk/backlog_test.go`).

| The longest wait | By timers | In a line | A plain queue, worked out |
| --- | ---: | ---: | ---: |
| Four fifths of the capacity is offered, and for one second only a fifth is there | 1.5 s | 0.98 s | 0.85 s |
| Twice the capacity, for about five seconds | 8.5 s | 5.5 s | |

The timer is still there, for a bet that could pass, but it rings a third as often.

## One call for each bet
In [the storm as JSON](stock-clients.md#on-one-machine) three nodes answer 93,000 of 100,000 calls a second, and a refusal costs as much as an answer. So the cause is the nodes' CPU, and only a cheaper call helps.
Collecting less often gained nothing. Leaving the last flush to `net/http` saves one frame in three, and 6% of a node's CPU (32.4 s against 34.6, means of 12 and 11 runs). It had been dropped because an unread answer would
then be held uncharged. The write scheduler now counts open streams, and at most 1,024 answers are left in that way.

## Measured
The second trial, on the same kind of VMs, before the last three repairs above. It was not audited.

| | The old rule | The new |
| --- | --- | --- |
| `peak --cores 4 --rate 130000 --duration 8s`, which is more than some of these VMs can take: median p99.9 of 23 runs, ms | 3,887 | 1,011 |
| `hot-surge --cores 4`, to 400,000 a second: runs in which 0.99 of the other markets' bets were timely | 5 of 11 | 9 of 12 |
| The same, on the hot market's shard | 5 of 11 | 6 of 12 |
| `region-loss --scale 0.7`: median `fault_p999_ms` of 10 runs | 410 | 411 |

With no budget for hedges, the first row was 1,406. At `28d0f86`, on a busy machine, the thin link with no witness carried 3,487 bets a second. Twice, 18,000 open calls of `bench/flood` moved no shard, and left another token's p99.9 at 131 ms.

## The last timing
At `71c3975`, on a VM of 32 cores that ran nothing else, with no warm-up. That is before [held-back bets went in their order](#held-back-bets-go-in-their-order).
These are all of the runs. Each that finished was audited, with no violation and no bet unanswered. The first table's were alternated.

| `homeward drill` | `0ee9350` | `71c3975` |
| --- | --- | --- |
| `peak --cores 4 --rate 150000 --duration 20s`: p99.9, ms | **1,384**, 367, 259, **1,478**, 297, 129 | **421**, 241, **758**, 293, 399, 291 |
| What the host took of the VM's time, % | 6.4, 1.2, 3.3, 0.5, 0.4, 0.6 | 0.9, 0.2, 3.3, 0.1, 0.3, 0.2 |
| `peak --copies 1 --rate 700000 --duration 8s`: p99.9, ms | **475**, 225, 81 | 136, 273, 109 |
| CPU seconds a million bets | 9.7, 9.1, 8.1 | 11.0, 11.4, 10.4 |
| `region-loss --protocol json --duration 27s --fault-at 8s --outage 11s`: median, ms | 49, 46, 47 | **4,024, 2,501, 4,223** |
| Markets that stay: p99 of the worst second, ms | 618, 635, 612 | **7,999, 5,435, 7,541** |
| CPU seconds a million bets | 158, 162, 161 | 228, 210, 224 |

Four cores were to hold in all six runs, and did in four. The worst is half of `0ee9350`'s, and the median is no better.

**The storm as JSON was to be no worse, and is far worse.** It is also worse than [at `22c4247`](stock-clients.md#on-one-machine), on another such VM, and we have not found why. Each commit ran its own load, which is a tuned client
at `0ee9350` and a stock one now. The stock one sent bets up to 6 or 7 s late, so most of the wait is before a node sees the call. But the nodes spend two fifths more CPU too.

| `overload --cores 4 --rate 300000 --hot-rate 125000 --fault-at 4s --outage 20s --duration 36s` | Goal | Run 2 | Run 3 | Run 4 |
| --- | ---: | ---: | ---: | ---: |
| Decided in time, a second | 240,000 | 250,097 | 253,456 | 282,501 |
| p99.9 of the wait to be told, ms | 400 | **2,120** | **682** | **1,726** |
| Changes of owner | 0 | **8** | 0 | 0 |
| Back to normal, s | 2 | **10.7** | **6.7** | 0.5 |

Run 1 left no figures and no verdict: our own limit of 130 s stopped it late in its audit. Run 4 took its place, on another such VM. So on these machines the new rule has not shortened a surge's tail.

`hot-surge --cores 4`, twice: 99.89% and 99.999% of the other markets' bets were timely, against a goal of 99%. On the hot market's own shard, **98.3%** and 99.96% were.
The wait to be told had a p99.9 of 501 and 380 ms, and no shard moved.

## When to decide again
A window cannot tell a long path from a queue that it shares. Where a bet takes over 260 ms whatever the load, one market is still cut to a trickle. If a path doubles just as a surge begins, the
window may stay small for up to a minute. If either is met in practice, nodes should report their own queueing, and the window go by that.
