# The speed of funds

2027-01-08. This stands. [Funds](funds.md) has the design, and [the manual](../docs/funds.md#speed) the current figures.

- **Decision:** a bet takes one round trip if its account shares its market's shard, or if it enters at its account's home for a market in the other region. A payout takes two at its owner. All else is as it was ported.
- **The number:** on a quiet host and 40,000 accounts, the median is 54 ms for bets that enter at home, and 84 if half enter away. On 3 million it was 84.1 and 85.3, for a goal of 85. The tail around a region's loss met its goal in one full run of two.
- **Price:** two more ways through the code for a bet. A funded bet costs over twice the CPU of a plain one.

## The roofline
With regions 35 ms apart, and a bet that enters North:

| Account, market | Crossings | Floor, ms | Median at the full peak, ms |
| --- | ---: | ---: | ---: |
| North, South | 2 | 35 | 53 |
| North, North | 4, or 2 in one shard | 70 | 86 |
| South, North | 4 | 70 | 89 |
| South, South | 4, or 2 in one shard | 70 | 91 |

With six shards a region, a third of all bets can take one trip. So the median is among the quicker of those that take two, and its floor is 70 ms.
If every bet enters at home, 58% take one, and the floor is 35. A plain bet spends 7 ms over its floor on a beat, syncs and turns, so twice that is 84.
The last column is from one unaudited run, with the switch that forwards at once (below). A trip costs about 9 ms over its floor there, because each turn waits for a busy loop.

A plain bet is one record, applied by four replicas. A funded one is two records and a settlement, and three messages between shards. So the nodes' CPU should be a little over double:
it is 120 s a million bets on 40,000 accounts, and 140 on 3 million just after their deposits, against 63.

| The nodes' CPU at the full peak, before the last change below | |
| --- | ---: |
| The loop, which is busy 84% of the time | 64% |
| in which, applying entries | 16% |
| reading frames; writing them | 11%; 10% |
| starting and deciding calls | 11% |
| Behind the loop: the index, volumes and the log | 21% |
| in which, folding checkpoints' accounts | 4% |

Around a region's loss a plain bet's p99.9 is 392 ms. A funded one then needs a second trip, which goes to the witness and takes 50 ms. So its floor is about 440, and the goal of 450 leaves 10 ms
for the crowd that has gathered. At a tenth of the peak we saw 408 and 448. At the peak, the hot market's new owner has several turns of 18 to 36 ms.

## What each change gains
`homeward drill peak --funded --not-after 5s --accounts 40000 --markets 2000 --duration 4s`, with the audit switched off, twice in turn on an idle VM of 32 cores. Each row adds to the one above.

| | p50, ms | p99.9, ms | CPU s a million |
| --- | --- | --- | --- |
| As ported | 87.5, 86.7 | 180, 178 | 120, 120 |
| A bet is sent ahead to its market's owner | 85.5, 85.1 | 140, 114 | 121, 121 |
| A debit and its bet share an entry | 84.9, 84.9 | 170, 112 | 124, 123 |
| Debits are asked for before any replica is served, so that they catch the beat | 84.4, 84.2 | 109, 180 | 121, 122 |
| A busy node's Settles wait for the next frame | 84.5, 84.1 | 112, 124 | 123, 120 |
| All that, with `--at-home` | 54.5, 53.2 | 107, 100 | 118, 115 |

The first rule was meant for the last row, and does little for the others. The Settles' gain is within the noise. p99.9 follows no switch: about one run in three had a single spike.
In later, traced runs, the longest stalls were of all nodes' syncs at once on their one disk, and turns of 20 to 35 ms. We did not catch a spike as large as these.

| Other changes | Before | After |
| --- | --- | --- |
| Open transfers are in a ring, and their cache misses overlap | A fifth of the loop | Not timed by itself |
| Folding 250,000 accounts: `BenchmarkFoldFunds`, on a busy machine | 172 to 208 ms, and 66 MB | 53 to 60 ms, and 10 MB. A map of the right size took 76 to 84 ms, and 31 MB |
| An owner answers a payout when it hears that the credit is released, and not at the settlement | Three trips | Two. Not timed by itself. Spin holds with it, and breaks if the credit need not be released |
| `SendAll` counts a funded transfer as half | 6,000 open, which at 120 ms each allows 50,000 a second | 12,000. That is arithmetic: the drill has a window of its own, of 16,384 |

## What failed
None is kept. `395ead80` has all but the last, behind switches.

| Tried | Result |
| --- | --- |
| A debit's answer prompts the next seal and forward | p50 84.9 and 83.3, against 84.5 and 84.1, for 3% more CPU |
| A replica forwards at once to an owner in its own region | 88.8 and 88.5, against 88.3 and 90.6, on a host that was stealing time. With the row above, 1.3 ms less while a region is dead, for 8% more CPU |
| A helper for each 0.3 ms of work, and not 4 | 85.2 and 84.0 |
| A helper for each 1 ms, around a loss | `fault_p999_ms` 488 against 507, but the host took less during it |
| Helpers as soon as a turn has taken 1 ms, since the average cost lags behind a crowd | 891, 672 and 756, against 704, 612 and 679, on 16 busy cores. Not tried on an idle machine |
| A beat of 3.9 ms, to leave a longer turn time to catch it | 85.8 and 84.7 |
| No [rests](rests.md) | The same at the peak. Around a loss, 474 against 507, in single runs with unequal steal |

## A debit that was shed
In two losses of a region, a few bets of every kind waited 2.35 s. We first suspected the helpers, which were on in both, and then the credits' pushback.
A third run, with logging, showed a starved node whose neighbour took the path to it for narrow, and shed the debits that it relayed. A shed bet's client tries the other region, and a shed forward is repeated after 500 ms.
A debit had neither, so its bet waited out its 2 s. It is now relayed again after 500 ms. Only a unit test has shown that: the stall came in about one run of ten.

## Plain bets
Other speed work landed beside funds, and would have hidden their cost. So we took `9e974150`, which has funds and none of that work, and added only this page's changes to the core.
By `homeward drill peak --not-after 5s --duration 8s`, audited and in turn:

| | p50, ms | p99.9, ms | CPU s a million |
| --- | --- | --- | --- |
| `5f0b9159`, before funds | 41.9, 42.2, 42.0, 41.9 | 55, 55, 54, 60 | 61.0, 66.4, 63.1, 61.5 |
| With funds | 42.6, 42.1, 42.0, 42.0 | **147**, 55, 61, 54 | 67.7, 65.1, 61.9, 64.3 |

That is 2.8% more CPU by the means, and 3.9% by the medians, which is less than one build's runs differ by. In the run with 147, two shards changed owners, and the host was stealing time. We did not trace it.

## The other runs
The manual has every audited run at full size on a VM of its own. On 16 shared cores, the peak overloaded the cluster before these changes. With only the first three and the ring, a million payouts there took 25 s, and the drill failed for a wait of 15 s.
These had the audit switched off, and came before the debit was relayed again.

| `homeward drill`, with `--not-after 5s` | Result | Steal |
| --- | --- | ---: |
| `peak --funded --duration 20s`: p50 and p99.9 | 99 and 206 ms | 9% |
| The same, with a prompted seal, forwarding at once, and a helper for each 1 ms | 96 and 197 | 10% |
| The same, with forwarding at once and `GOGC=100` | 86.8 and 131 | 1% |
| `region-loss --funded`, on a tenth of the accounts and markets: `fault_p999_ms` and bystanders' p99 | 463 and 242; on another VM, 507 and 277 | 0%; 1% |
| `payout`, likewise | A million in 12.9 s | 0% |

Steal decides more than any of our changes did. That may be because a funded bet needs over a dozen turns of loops that have little time to spare.

## Decide again if
- Most customers enter away from home. The two kinds that stay in one region could take one trip only by answering on an unreleased debit, which needs a reserve for each account.
- The loop gets cheaper. Most of the distance from the floor is [the price of a beat](the-beat.md#where-the-rest-of-the-distance-lies), which a funded bet pays twice.

Three earlier pairs beside the wallet met 11, 22 and 30% of steal. Funded p99.9 was 231, 350 and 437 ms. The wallet's was 546 and 14,909, and its third run was cut short.
