# The cost of a reversal, and of any old key

2027-01-10. **Stands.**

- **Decision.** A group's prefetch covers the key that a request names, and also runs before searches are made and concluded. Lookups use their memory again. The Go SDK limits the hedges of releases, payouts and reversals.
- **The number.** A reversal costs its owner's loop 6.9 µs in the benchmark, and cost 10.9. **`drill resettle` has still not passed at full scale, and we expect it to fail.**
- **Price.** After a flood of old keys, a shard keeps up to 2 MB for a second. A payout that is lost while its region answers others late is hedged after 1.4 s or more, and not 0.4.

## The problem
A million reversals took 44 s, so the load gave up on a resettlement that was still making progress. We had suspected the disk's searches. They are not the limit: each takes 28 µs, beside the loop.

- **A turn starts 512 at most:** [256 in each take](bulk-money.md), of which a node with funded bets has two. Only 512 searches may run at once, too. At 70 turns a second the owner made 33,800 a second.
- **A turn was long because a reversal was dear.** A quarter of it was cache misses in the market's filter. Three keys were probed in each of its layers, and that three times over.
- **Hedges took the same places.** The Go SDK hedged every reversal that had waited 360 ms. With 16,384 in flight, that is all of them at any rate under 45,000 a second.
  When the dead region returned, both regions answered each one, and the rate fell from 35,000 to 21,000. That region's catching up may be part of the fall.

## Each change by itself
`BenchmarkOldKeys` in `core/shard`, 400,000 each, on three cores of a busy machine. The builds were alternated three times. Its accounts are plain, so it leaves out the charge.

| The owner's loop, µs | A reversal | Its bytes | The retry of an old bet | Its bytes |
| --- | --- | ---: | --- | ---: |
| Before | 10.3, 10.9, 11.5 | 3,744 | 3.8, 3.8, 3.2 | 2,734 |
| Prefetching, and a conclusion that skips older layers (`d4b97147`) | 8.9, 9.4, 8.6 | 3,745 | 3.5, 3.9, 3.6 | 2,734 |
| And memory used again (`1cbc97e5`) | 6.9, 7.5, 6.7 | 1,937 | 3.1, 3.4, 2.9 | 1,615 |

The bytes include the search's and the benchmark's own. Prefetching gains a retry nothing: it probes for only one key.

On real processes, `drill resettle --accounts 400000 --markets 20000 --duration 12s --fault-at 2s --outage 6s` has the full rate of bets. With the region dead, prefetching took it from 33,800 reversals a second to 37,200, in one run each.
The other two changes came when the machine was too busy for that.

The limit on hedges (`69751755`) was alternated on three shared cores, at `--scale 0.4 --rate 500 --hot-rate 100 --accounts 100000 --markets 500 --duration 6s --fault-at 1500ms --outage 1s`. That is 120,000 of each.
Every audit passed, and every run failed the 10 s.

| | Without | With |
| --- | --- | --- |
| The reversals took, s | 12.8, 15.4, 11.8 | 12.9, 13.8, 11.7 |
| The payouts took, s | 17.2, 17.6, 13.5 | 15.0, 16.3, 12.9 |
| The nodes' CPU, s | 30.5, 30.3, 27.3 | 27.6, 28.3, 26.1 |
| Answers to reversals after the kill, in one more run | 199,000 | 152,000 |

So it spares over half of the second answers, but its gain in time is smaller than the spread of these runs.

## Tried, or left
| Option | Verdict |
| --- | --- |
| 512 bulk calls in a take, and not 256 | Built, and dropped. In `drill payout` with the region dead, payouts rose from 50,000 a second to 61,000. But turns took 7.5 ms and not 3.8, and the p99 of bets rose from 178-199 ms to 194-228. One run each |
| A call whose key is decided takes no place among the 256 | Not built. It would help every SDK, but the hedge would still be sent, forwarded and answered |
| A payout does not read its account first | Not built. That read is a second pass through the queue, and an errand. Nothing else in a payout's profile is large |
| A search stops walking a leaf once it is past its key | Not built. The walk is a third of a search, but it is beside the loop, and it checks the page |
| The full drill, at the lowest priority beside a whole CI run | It timed out while creating its markets, and so shows nothing |

## Decide again if
A resettlement must pass the full drill. A wait counts from when a request was due, and the last is due at 20 s. So two million requests must end within 30 s: 67,000 a second, through a region's loss and its return.
We have seen 37,000 reversals and 50,000 payouts a second. One market is one loop, which the peak's bets share.
