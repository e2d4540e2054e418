# Provisional debits, and the funded big day

2027-01-10. **Stands.** It replaces the wait of every limited debit, in [limits](limits.md).

- **Decision.** A debit that has room under every limit is decided at once. Its market places the bet only if checked clocks show that the debit's day has not ended.
- **The number.** With a limit on every account, the funded peak's p50 fell from 157 to 109 ms, and its p99.9 from 285 to 185. That is what it is without limits.
- **Price.** If a frozen owner dates a debit in yesterday, its bet is aborted after 3 s. A limited bet now needs an agreed clock at its market's owner too. A flag in a debit, and a day in a verdict.

## The problem
[A frozen owner](bugs/a-frozen-owner-counts-a-bet-in-yesterday.md) cannot tell that a period has ended. So each debit that a limit counts waited a round trip for a majority's new readings, and only then began its own.
Every account of the funded big day has a limit.

## Options
| Option | Built | |
| --- | --- | --- |
| Decide at once, and hold the release until the acknowledgements' readings confirm the period | No | **Unsound.** The entry is in the log by then. A later owner commits whatever it finds there, and cannot know that the readings never came |
| Followers refuse an entry whose day is over by their clocks | No | Unsound too. The frozen owner has the entry, and may be elected again. And an honest entry can be late |
| Count an unconfirmed debit in both days | No | A failover across midnight would then cause false rejections |
| A forwarded debit carries readings, as a bet does | No | Sound, but no help to the half of the bets that enter at their account's home |
| **The bet waits in its debit's place** | Yes | A debit can be taken back, which no other entry can. The market's owner asks for its readings beside the debit, so they come free |

The debit must be right in any later period, so it skips the check only if it fits with each count taken as zero or more. A rejection by a limit still waits.
So does a debit in the last 5 s of a day, which is longer than one may stay open. No bet is therefore lost to an honest midnight.
[provisional.pml](../model/provisional.pml) breaks without each of its four rules. Our first story of a frozen owner caught neither planted bug on the market's side, since the sweep came before its retry.

## Round trips
The median of 60 bets in the simulator, in ms, on 2+2+1. The market is North's. `TestAFundedBetTakesTheLeastRoundTrips` prints them, and those of a busy 2+2+3.

| The account | It enters | Plain | With a deadline or a limit | With a limit, before | The least, in trips |
| --- | --- | ---: | ---: | ---: | ---: |
| South's | At the market's owner | 77 | 78 | 112 | 2 |
| | At its neighbour | 77 | 78, and was 115 | | 2 |
| | In South | 41 | 42 | 77 | 1 |
| In the market's shard | In North | 38 | 76 | 111 | 1, or 2 to check the clock |
| | In South | 40 | 40 | 111 | 1 |

Counting them showed two more trips, which limits had nothing to do with.

- **A bet that entered at the owner's neighbour** reached the owner only once it was paid for, and the owner then began to ask for the time. It now goes ahead, as one from the other region does.
- **A debited bet that lacked the last of its readings queued behind bets that had just arrived,** and so waited for theirs. A debit and its readings take about as long as each other, so this was common.
  The queue is now in the order of arrival. On a busy 2+2+3 the neighbour's bets went from 120 to 84 ms by this alone.

## On real processes
`drill peak --funded --not-after 5s --markets 20000 --duration 6s`, with 200,000 or 300,000 accounts. Other work kept most of the 32 cores busy, so every node [rested](rests.md) between its turns. Each figure is of one run.

| | p50, ms | p99 | p99.9 | CPU µs a bet |
| --- | --- | --- | --- | --- |
| `8ba5a760`, no limits | 114 | 233 | 273 | 96 |
| With `--limits 1`, profiled | 157 | 262 | 285 | 91 |
| `7cdb0c06`, with limits, profiled | 109 | 153 | 185 | 103 |
| `3600911a`, no limits | 112, 112 | 156, 156 | 182, 179 | 104, 106 |
| With limits | 110, 118 | 149, 167 | 167, 191 | 101, 111 |

At `61cc73ff`, with 200,000 accounts and 20,000 markets:

| `homeward drill` | p99.9 around the loss | Those that stay | |
| --- | ---: | ---: | --- |
| `region-loss --funded --not-after 5s --duration 10s --fault-at 4s --outage 5s` | 481 | 254 | |
| `payout --duration 12s --fault-at 5s --outage 6s` | 459 | 284 | 17.9 s. The paying market's loop is the limit, even with no bets |
| The same before the prefetching, on 300,000 accounts | 517 | 397 | 21.4 s, and **it failed** for a wait of 11.4 s |
| `big-day --funded --scale 0.25 --accounts 20000000 --duration 40s` | 508; 719 | 392; 423 | On its own 5 million accounts and 50,000 markets |

`drill chaos --funded --limits 1 --scale 0.03 --duration 40s --seed 3965289633` **failed** on four busy cores, with a clean audit. It starves South and then kills North, and a bet waited 11.5 s.
The hot shard's election took 7 s of that. With plain accounts the recovery took 6.6 s. We take it for [a slow majority](bugs/pairs-miss-the-limits.md), which a funded bet must wait for twice.

## CPU
**The goal of 60 µs is missed, and these runs cannot show a gain.** Their CPU follows the other work on the machine. The profile is flat: system calls are 14%, waiting for prefetched memory 6%, and nothing else is 4%.

| Change | Its share of the nodes' profile, before |
| --- | ---: |
| A draft's copies of accounts are used again, and found once. `BenchmarkDebit` makes 2 allocations where it made 9, in the same time | 3% |
| Stamps and flows are in slices, and transfers are allocated 16 at a time | 2% |
| A settlement has its account's slot, and a checkpoint prefetches limits | 2% |
| Waiting calls and credited transfers are prefetched in groups | 5% of a paying market's owner |
| A replica with over 2,048 open debits sends no bet ahead | Not measured. It spares a hot market's owner a second debit for a quarter of its bets |

Not built: a Settle that names its debit by serial, which a salvage would make ambiguous, and patching a verdict into a bet's bytes. Each is about 1%.

## The big day's accounts
Its setup kept a history of two writes for each account, and the audit needed 2 GB for each million. But every bet of the day follows from the seed, so the bettors can be listed first.
The others are opened through `SendAll`, at 540,000 writes a second on the busy machine, and only their sum is kept. The audit reads the feed from where that ended, and `books check` must then find them all.

## Decide again if
A regulator's period does not end at midnight in UTC. The verdict would then name the period's end, and not a day.

## A rejection that was dated early
Seeds 17995795520901 and 17995796340649 failed, after about 40,000 had passed. A debit that its limits had room for skipped the check of the clock, but was then rejected for a freeze.
An owner that had been frozen dated it 6 s early. The outcome was right, and no limit counted it. A debit that will be rejected for any reason now waits for the check.
