# Bulk money

2027-01-10. **Stands.**

- **Decision.** Releases, payouts, reversals and their credits have the lowest priority. A turn starts about 256 of them in each shard, after its bets.
- **The number.** While a million winners were paid, the p99 of the bets beside them fell from 356 to 217 ms.
- **Price.** The payouts took 16.2 s, and not 14.1.

## The problem
A settlement offers more than its shard can take, so it always has a queue. Its calls shared that queue with bets, and a replica starts calls for up to 4 ms in each turn. A funded bet needs over a dozen turns.

## Options
| Option | Verdict |
| --- | --- |
| A lower priority alone | Not built. Bets would pass the queue, but every turn would be as long |
| **A lower priority, and a count for each turn** | Built. The node takes its next turn at once, so an idle cluster still pays at full speed. While bets fill a shard, bulk gets a ninth |
| Only payouts and voids are bulk | Not built. A shard knows that a credit is new because credits come in order, so one that overtook others would send them all to the disk |

[A count of 512](the-cost-of-a-reversal.md#tried-or-left) pays a fifth faster, and slows the bets.

## What it gains
`drill payout --accounts 300000 --markets 20000 --duration 12s --fault-at 5s --outage 6s`, alternated on a VM of 32 cores. The builds differ only in the priority: both are `bc17af8b`.
The rates are those of the full drill, with a tenth of its accounts and markets. The host stole 1% from the second run with the priority.

| Milliseconds | Without | With |
| --- | --- | --- |
| Bets before the loss: p50 | 113, 112, 109 | 101, 105, 101 |
| Their p99 | 356, 367, 347 | 217, 224, 204 |
| Their p99.9, which counts those in flight as the region died | 498, 494, 461 | 426, 462, 429 |
| p99.9 around the loss, against 450 | **507, 485, 467** | 423, **456**, 426 |
| Bets that stay: p99 in the worst second, against 250 | **267, 255, 256** | **251**, 246, 243 |
| The payouts took, s | 14.3, 14.1, 13.5 | 16.2, 17.5, 16.0 |

With no payouts, `drill region-loss --funded` at that size gave 442, 440 and 426 around the loss, and 242, 243 and 242 for the bets that stay.
So a settlement now adds little to a loss. The limits are close to what the distances allow: 120 ms at the dead region, and two round trips to the witness, make 220.

## Decide again if
A settlement must be quicker than about 60,000 payouts a second beside the peak. Each one is read at its account, decided, credited and settled, and the first could be spared.
