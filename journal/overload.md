# Overload: one rule, by the wait that a bet can expect

2027-01-05. [Credits](credits.md) have replaced this, but for the quota. Before that, the budget came to [follow the path](bugs/slow-answers-shut-the-window.md) and was [no longer cut in a surge](bugs/surge-never-ends.md). The figures below are from before that. It replaces the congestion window of `26e6541`, whose history is in this page at that commit.

- **Decision:** while a shard answers late, a new write is admitted only if the writes ahead of it can be answered within a budget. The replica and the SDK apply the same code, `api/admission`.
- **The number:** offered 900,000 bets a second, four cores decided 277,000 and 283,000 in time, and 127,000 in a bad run, where they had decided under 5,000.
- **Price:** near its capacity, a cluster that stumbles may have bets held back that it could have taken, though [the last timing](#the-last-timing) had no long tail. The goals for a surge's tail were [missed](#measured).

## The problem
The review of `26e6541` gave us these figures. Offered 900,000 bets a second, four cores answered under 5,000 in time. A link that could carry half
of the load, with the witness dead, carried nothing for 30 s. Our own drill had reported 300,000 "decided", because it did not ask when.

- **Most of the queue was where no limiter could see it:** in the SDK and in HTTP/2's buffers, a megabyte for each connection. A runtime timer for each call took 30% of the load's CPU.
- **A refusal costs a node a fifth of a bet on a stream,** and as much as a bet in a call of its own. So a node alone cannot shed three times its capacity.
- **The limiter was blind to the cause.** It refused a hot market's neighbours with it, and retries that needed no write.
- **Resolves were exempt.** Clients resolve what is refused, so on a thin link the resolves took the place of the bets.

## The rule
By Little's law a new write will wait for *held / rate*. A write that took the *n*th place and waited for *t* shows a rate of *n / t*, and the window
averages those over 100 ms. A write is admitted if

    held + (held by its market + held by its token) / 4  <  rate × budget + 16

The budget is 420 ms at a replica, and 390 in the SDK, so that the SDK refuses first. One market of one token stops at two thirds of it, and other markets
at four fifths. In a **surge**, when half as much again is offered as the shard answers, the budget is three eighths of that, or twice the usual wait.
Counts are kept in a count-min sketch of 2 KB. Resolves count as one market. The largest market or token, and all the rest together, each
always have an eighth of the room.

The rule is in force only while answers are late, and for a second after a refusal. A window that is always in force must grow to meet a burst, one round
trip at a time, and a goal is such a burst. **A failover is told from an overload by its silence:** an overloaded shard keeps answering. A wait
that spans a silence is counted from its end, at most once in 3 s.

It retired the congestion window, the owner's limit on forwarded bets, `maxUrgentQueue`, `urgentRoom`, `changeRoom`, and the SDK's count of wasted hedges.
What remains beside it bounds memory (`maxHeld`), or keeps turns punctual: the inbox's crowd, a queue that stands for 300 ms, and the quota below.

## The options
| Option | Built | Outcome |
| --- | --- | --- |
| The node alone, by a window of 250 ms | `26e6541` | Under 5,000 in time (given) |
| The SDK alone, always in force | The review's sketch | 280,000 to 385,000 in time, but it refused half of the other markets' bets, and never came back to normal (given) |
| Credits from the node, as in Breakwater | No | A stock client would ignore them, and the client can see the same delay for itself |
| A target of the least recent delay plus a margin, as in Vegas | No | A retry is answered in 1 ms and spoils the minimum, and under a lasting overload the minimum creeps up |
| The same rule in both | Yes | Below |

## What failed on the way
- **The rule lapsed while it was refusing.** It was in force only after late answers. On the thin link a second without any let in every resolve at once, and owners stepped down.
- **Counting answers gave a false rate.** Just after a bunch it was high, so each bunch let in a larger one, and at a start it was low. Hence place and wait.
- **A quarter of the bets on the hot market's shard were refused with it.** We blamed the window, and reserved the eighth. That changed nothing. They met a bound of
  100 ms on the queue before it, which knows no market, and which is now 300.
- **One budget could not do.** At 240 ms the SDK held back bets that a busy cluster could have taken, and still left a surge's p99.9 near a second. Hence a long one, cut in a surge.
- **The rig's thin link starved small writes,** as TCP does not. We mended that, and it was not the cause: the case failed just as before.

## A client that retries at once
Go has no priorities, and looks at its sockets only when it runs out of work, or every 10 ms. Thousands of JSON calls can so keep a node's peers and its
loop waiting. Refusing does not help, since the cost is in HTTP. So after 64 requests for each core, a token's reading waits for an alarm that
comes by way of the poller (`gateway/quota.go`). That token is not told at once: its requests wait unread, which is the only thing cheaper than a refusal.

## Measured
At `0145396`, on a quiet VM of 32 cores. Every drill was audited, with no violation. The rule has changed three times since: for long paths (`6d2618f`), so that a hiccup
alone no longer begins the refusals (`9218976`), and so that a shut window learns from hedges (`2c57ef2`). [The last timing](#the-last-timing) includes those, but it did not repeat the surges, the flood or the thin link.

    homeward drill overload --cores 4 --rate 300000 --hot-rate 125000 --fault-at 4s --outage 20s --duration 36s

| | Goal | Run 1 | Run 2 | Run 3 |
| --- | ---: | ---: | ---: | ---: |
| Decided in time, a second | 240,000 | **126,801** | 277,373 | 283,404 |
| p99.9 of the wait to be told, ms | 400 | **2,810** | **678** | **712** |
| Changes of owner | 0 | **16** | 0 | 0 |
| Back to normal, s | 2 | **never** | **never** | **8.6** |

In run 1 the machine could not carry even the 150,000 a second before the surge. In the others p99 was under 230 ms from the second second after it, but
a few thousand bets were refused now and then. The first second of a surge is the worst: a node that stalls then is taken for one that fails over.

`homeward drill hot-surge --cores 4`, one run, straight after run 1: 99.4% of the other markets' bets were decided in time, and **98.4%** of those on the
hot market's shard. Only 99,000 a second were decided in all. A shorter run, not audited, gave 99.85%, 100% and 244,000.

| p99.9 in ms, alternately | `0ee9350` | `26e6541` | That, without `6d3c621` | `0145396` |
| --- | --- | --- | --- | --- |
| `drill peak --cores 4 --rate 150000`, for 12 s | 968, 159, 128 | 590, 3,611 | 284, 486 | 146, **1,501**, **471**, 296, 165, 211 |
| `drill peak --copies 1` at 500,000 a second, for 8 s | 76 | | | 151 |
| The same at 700,000 | 90 | | | **1,199** |

So batching less (`6d3c621`) seems to be most of the regression on four cores, on two runs each. In our three bad runs nearly all of the tail was spent held back in the SDK.

`bench/flood` kept 6,000 calls open to each of North's three nodes for 7 s, beside another token's load of a tenth of the peak. One run each, not audited:

| The flood | New epochs | The other token's p99.9, ms |
| --- | ---: | ---: |
| HTTP/2 | 0 | 65 |
| HTTP/1.1, straight to the nodes | 0 | 152 |
| The same with no quota (earlier code) | 16 | 763 |
| HTTP/1.1 through the rig's relay, which also carries the links between nodes (earlier code) | 20 to 44 | 499 to 688 |

On the thin link with no witness, 2,137 of 16,000 bets a second were accepted, and resolves took the rest of the link. The longest gap and a suspension each took 0.1 s, and no shard moved.

### The last timing
At `e97b924`, on quiet VMs of 32 cores, alternately, with no warm-up. These are all of the runs. Each that finished was audited, with no violation and no bet unanswered.

| p99.9 in ms | `0ee9350` | `e97b924` |
| --- | --- | --- |
| `drill peak --cores 4 --rate 150000 --duration 12s` | **773**, 222, 177 | 133, 256, 153 |
| `drill peak --copies 1 --rate 500000 --duration 8s` | Cut short, 75, 71 | 84, 83, 80 |
| `drill peak --copies 1 --rate 700000 --duration 8s` | 81, 88, 84 | 96, 107, 104 |

The run that was cut short met our limit of 90 s for the three drills together, and left no figures. No shard changed owner in the others.

The 1,199 ms at 700,000 did not come back, and nor did the long tails on four cores. But the goal there asks for six runs, and we had time for three. Two of six were bad before,
and at that rate three good runs in a row come three times in ten. So these do not prove that the changes cured it. We tried no rung above 700,000, where a bet costs about a fifth more CPU than at `0ee9350`.

| | `26e6541` | `e97b924` |
| --- | --- | --- |
| `drill peak --duration 12s`: p50, ms | 41.0, 40.5, 40.6 | 47.3, 47.3, 47.2 |
| p99.9, ms | 55.6, 54.0, 52.7 | 56.3, 55.9, 56.8 |
| CPU seconds a million bets | 153, 145, 146 | 67, 66, 66 |
| `drill region-loss --duration 27s --fault-at 8s --outage 11s`: `recovery_s` | 0.652, 0.648, 0.661 | 0.390, 0.391, 0.368 |
| `fault_p999_ms` | Not reported | 384, 374, 362 |
| p99.9 of all its bets, ms | 599, 608, 612 | 353, 345, 337 |

Three more runs followed at `4335be2`, with the surge after each. On four cores p99.9 was 390, 149 and 176 ms, against 2,832, 296 and 171 at `0ee9350`. So six runs in a row have now held, one of them barely.

| The surge, at `4335be2` | Goal | Run 1 | Run 2 | Run 3 |
| --- | ---: | ---: | ---: | ---: |
| Decided in time, a second | 240,000 | **187,655** | 275,584 | 298,789 |
| p99.9 of the wait to be told, ms | 400 | **688** | **2,230** | **592** |
| Changes of owner | 0 | 0 | **11** | 0 |
| Back to normal, s | 2 | **never** | 0.2 | **9.9** |

The peak meets its goal: at most half of the CPU, with p99.9 within 10 ms.

## When to decide again
This page first said that only paths slower than 300 ms needed the budget to follow the path. That was wrong: 105 ms was enough in a surge.
If windows that share a queue are seen to take it for their path, the node should say what its own queueing was.
If many separate clients share one token, each has its own 16 spare places in every window, and the nodes will do more of the refusing.
