# Slabs

**Stands, and is unfinished.** Requests cross the core as bytes in slabs, and answers as the bytes of their records. Every kind of request takes that one path.
What settled it: offered more than they could take, one market's nodes decided 16% more bets a second, and 31% more with a cap, although each bet now also waits for a check of the clock. The largest node shrank from 630 MB to 425.
Bets that expired count in those runs, which flatters both builds. The best runs with none decided 404,000 to 433,000 a second. Funded bets gained nothing.
Its price: a request is decoded two or three times. [All figures, and each step by itself](slabs-measured.md).

## The problem
One loop decides a hot market. A call took 392 bytes and an answer 416, and a forwarded bet and its answer were copied about ten times. Those copies lay in queues for a round trip, so each was read back from memory and not from a cache, and the collector scanned them all.

## The roofline
An estimate for the owner's loop, in nanoseconds a bet, beside one profile of that loop on a machine that was busy with other work.

| | Least | Profile, plain, with deadlines |
| --- | ---: | ---: |
| Decode the request, check a forwarded one, decode the record | 100 | 450 |
| Hash the key, and miss the cache on three tables, ten misses at a time | 70 | 350 |
| Decide, and encode the record | 60 | 300 |
| SHA-256 of 65 bytes, and five copies for the log and the peers | 70 | 300 |
| Apply, and link it in the index | 80 | 100 |
| Wait, and answer | 60 | 300 |
| Turns, Raft, sockets and the rest | 60 | 300 |
| **All** | **500** | **2,100** |

A cap adds three more misses. So one loop could decide about two million bets a second, or 1.2 million with a cap. No part dominates what is left.

## Options
| Option | Verdict |
| --- | --- |
| A second path for plain bets, with a format and a decoder of its own | A throwaway prototype of this reached 900,000 a second, with the sender's clock waiving the deadline's check and no credits. But it wrote the rules for a record twice, and a funded bet, an old key or a refusal fell back to the slow path. Not kept |
| Small calls that point into shared bytes, and no slabs | Not built. Routes, queues and the clock's wait would still cost something for each call |
| **Slabs in the encoding that nodes already send, decoded into scratch space** | Chosen. The rules still take a `Request`, and a forward is a copy of bytes, so the wire did not change and needs no gate |
| A message of protocol 14 with a length, so that the owner decodes a forwarded bet once | Not built. It would save about 100 ns, and need both formats until 13 is gone |

The inbox sorts calls into slabs, and not the gateway. So single calls from many connections share one, and the simulator runs the same code.

## What we got wrong
- **The replica's own benchmark showed no gain from slabs:** 1,305 ns before and 1,397 after for a plain bet, and 2,336 and 2,138 for a capped one. It passes messages without encoding them, and has no inbox or gateway, which is where the copies were. It saw only the extra decoding.
- **The first version looked a bet with a deadline up twice,** before the clock's check and after it. On a capped market that was half of the loop. A slab now waits whole, in front of the queue. The price is that a retry with a deadline, at the owner, waits that round trip too.
- **The streams' edge gained no throughput,** and 0.5 µs of CPU. It is not on the loop.
- **Credits knew nothing of that round trip,** and so lent too few.
- **A smaller batch for each submission** let only 256 reads share an answer, and not 1,024. Reads have their own limit again.
- **Fake backends answered with records that no ledger could hold,** which nothing had noticed while answers were not encoded.

## What is left
- The goals are 1,000,000 and 600,000 a second. Credits ramp up slowly and bunch near their limit, and we have not separated their share of the gap from the loop's.
- Relayed calls and the bets that wait for a debit are [now bytes too](funded-slabs.md).
- An owner applies the records that it has just decided by decoding them, and hashes entries on the loop.
- [Single calls and old keys](single-calls-and-old-keys.md) are still far above their goals.

Decide again if, with credits out of the way, the loop stays above 1 µs a bet.
