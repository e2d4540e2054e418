# Sparing the witness

## The problem

The witness is meant to be small, but as a Raft voter it was sent every entry of all 48 shards, synced each, and forgot it
50 ms later. At the peak it used 1.08 cores, two thirds as much as a full node, and it would have been the first machine to
fill as a cluster grew.

## The options

1. **Send it everything**, as the baseline does. It can stand in at any moment.
2. **Send it nothing until a region fails.** Then it must catch up just when every bet waits for it.
3. **Hold each append back for 60 ms** (`f298e80`). By then the regions have nearly always acknowledged it, so it is dropped, and
   the witness moves on by the seed in the next renewal. If they have not, it is sent, and is synced at 110 ms: still before the
   120 ms at which the witness may stand in. So the slack that the stand-in rule already had pays for it.

We took the third. To Raft it is a slow and lossy link, so no safety rule changed, and neither did the simulator's referee.

## Measured

One run each of `homeward drill peak`, on a shared 32-core VM. The second also has the single loop.

| | Everything | Held back |
| --- | ---: | ---: |
| The witness's CPU | 1.08 cores | 0.34 cores |
| p99 of the markets that stay, when a region dies | 175 ms (a tenth of the peak) | 178 ms (the whole peak) |

What is left is renewals, which do not grow with the load.

## What it broke

- A new owner now always finds the witness behind, which would have added a round trip to every failover. It starts each
  replica from where that replica's report says its log ends, instead of letting Raft find out.
- The simulator (seed 1302) found a witness that was never heard from again on an idle shard: Raft's probe was itself
  dropped as covered. The owner now probes a witness with a seed.
- With three seats the witness may forget only what all four full replicas hold, so it is spared only while all four are healthy.

## With three seats

In a burst on separate machines, the hot owner's link was full, so one copy was often 60 ms late. All three witnesses were then sent the whole log, 100 Mbit/s each, which kept the link full.
A late entry now goes first to only as many as its majority lacks, and to the rest after 240 ms. If a node in a region is down or slow, or the witness stands in, all are sent it at once, as before.
By arithmetic that saves a third to two thirds of those bytes. Its gain was not timed by itself. In [a later burst](big-day-on-separate-machines.md) two witnesses got 44 and 93 Mbit/s, from all owners together.
