# Fewer wake-ups

2027-01-05. [The beat](the-beat.md) has replaced its fixed turns. The slack on timers stands. It replaced the pacing of [Batching](batching.md).

- **Decision:** a busy node takes its turns at fixed times, and seals once in 8 ms, on a beat that all nodes share. The kernel may fire its timers 1 ms late.
- **The number:** the peak costs 57 to 69 CPU seconds for a million bets, where `26e6541` cost 142 to 150.
- **Price:** about 7 ms at the median, and half a turn's rest, 0.8 ms, on each step of an election.

## The problem
The review of `26e6541` counted 120,000 context switches, 39,000 turns and 9,000 syncs a second at the peak. The ledger was 5% of the CPU.
The pacer began to batch at 35,000 calls a second on one node, and at the peak a node has 10,000.

## What we do
- **A shared beat.** From 2,000 calls a second a node takes five turns in each period, and seals in the first. Periods begin at multiples of their length on
  the wall clock, so the entries of several owners reach a follower together and share a sync. A wrong clock costs only that saving.
- **An exact alarm.** Go's timers wait in whole milliseconds, so the loop rests on a timerfd.
- **Slack on every other timer.** While any goroutine runs, Go's monitor thread naps for 20 µs at a time, and each nap programs a timer, which in a VM is dear.
  The review's sketch guessed which thread that was, and needed root. We set the slack of all threads, by `syscall.AllThreadsSyscall`, which is public and tested here.

## The options
Single runs of `drill peak --duration 8s`, not audited, on one quiet machine of 32 cores, before frames were routed by `core/peers`. Each row departs from the second.

| | CPU s per million bets | p50 / p99.9, ms |
| --- | ---: | ---: |
| `26e6541` | 153 | 41 / 58 |
| Five turns in 7 ms, slack of 0.5 ms, sockets polled once a turn | 72 | 47 / 61 |
| No slack | 87 | 47 / 57 |
| Slack of 2 ms | 60 | 47 / 58 |
| No polling | 76 | 46 / 59 |
| Three turns, or seven | 68, 75 | 49 / 60, 46 / 59 |
| Four turns in 5 ms | 85 | 46 / 60 |
| The SDK waits 2 ms between batches | 69 | 48 / 57 |

With 8 ms and 2 ms of slack the peak cost 55, and with 10 ms as little. We kept 1 ms of slack, because the runtime also naps while it hands work between
threads, and p99 at 700,000 bets a second was 20 ms longer with 2 ms than with none.

These were built and taken out again. `409223b` has the first two, and `62c0b1a` the last.

- **Polling busy sockets once a turn,** with `SO_RCVLOWAT` raised so that an arrival woke nobody: 250 lines. With 2 ms of slack it gained nothing (78 with it, 76 without), and cost 2 ms.
- **Longer periods for a node that wakes late.** On rented VMs the host makes idle nodes late too, and p99.9 of lone calls went from about 90 ms to 110 or 140.
- **Longer periods for a node whose turns take much of its time.** Under overload it decided no more than a fixed period did.

## Measured
`homeward drill peak --duration 12s`, alternately, audited, on a quiet VM of 32 cores:

| | CPU s per million bets | p50, ms | p99.9, ms | Seven idle nodes, cores |
| --- | --- | --- | --- | --- |
| `26e6541` | 150, 142, 143 | 41, 40, 40 | 62, 51, 52 | 0.92, 0.84 |
| `0145396` | 69, 63, 57 | 48, 47, 47 | 60, 57, 58 | 0.92, 0.79 |

## When to decide again
If a new Go changes how its monitor sleeps, the slack will be harmless and useless, and only `server_cpu_s` will show it.
On bare metal waking is cheaper, and a shorter period may be worth its CPU.
