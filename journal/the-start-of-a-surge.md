# The start of a surge: grants that added up to too much, and reads in the bets' queue

2027-01-08. This stands. It follows [rests](rests.md).

- **Decision:** a stream is promised the spare credits divided by the square root of its token's streams, and doubles that by using it. A shard's reads have a queue of their own.
- **The number:** at ten times capacity, 186,000 to 235,000 bets a second were decided in time, against 128,000 to 203,000. A refusal's p99.9 was 48 to 205 ms, against 1.1 to 2.1 s.
- **Price:** one of 100 quiet streams may send 460 bets at once, and not 4,600. The goals for ten times capacity and for the big day are [still missed](#where-the-rest-of-the-distance-lies).

## The problem
At ten times its capacity a cluster decided 43 to 50% of that in time. In a burst of the big day it decided far less than just after one. Profiles were flat, so we counted refusals by their reason.

- **Grants.** While a node had spare credits, each stream was granted all of them. The drill's 15 to 20 clients then had up to 338,000 bets open, where the nodes would take about 80,000.
  The nodes spent the first second on refusals, and in some runs lost their leases. A refusal also counted as an answer, so a stream that was refused more was granted more.
- **Reads.** The hot shard's queue stood for over 300 ms, and then refused reads with the bets: 25,000 to 66,000 a second, each sent again.
- **The drill.** `--cores 4` tied the nodes to four cores, but let the load run there too. At ten times capacity that takes 12 to 15 cores.

## What each change gains
All on VMs of 32 cores, whose hosts took up to 5. Every run of `overload` was audited, and passed.

    homeward drill overload --times 10 --cores 4 --markets 20000 --fault-at 2s --outage 6s --duration 11s

| In turn, on one VM | Goal | The old grants | **The new** | Those, cut to three quarters |
| --- | --- | --- | --- | --- |
| Capacity, thousands a second | | 260; 308; 359 | 243; 268; 372; 393 | 324; 354; 349 |
| Decided in time | | 203; 128; 169 | 186; 211; 235; 233 | 248; 260; 236 |
| As a share | 90% | 78; 41; 47 | 76; 79; 63; 59 | 77; 73; 68 |
| p99.9 to be told, ms | | 1,489; 2,095; 1,860 | 746; 653; 653; 714 | 385; 597; 1,292 |
| p99.9 to be refused, ms | 100 | 1,119; 2,087; 1,731 | 106; 56; 48; 205 | 49; 39; 798 |
| Refused by the nodes, thousands a second | | 16; 84; 66 | 1; 2; 5; 3 | 0; 0; 0 |
| Changes of owner | 0 | 0; 9; 1 | 0; 0; 1; 0 | 0; 0; 0 |
| Back to normal, s | 2 | 0.2; 0.7; 0.5 | 1.5; 0.6; 0.2; never | never; 0.2; 0.1 |

"Never" means that some bet was refused or late in the run's last second. The last column looks best, and was left out all the same.
Credits grow only while a write is quicker than three quarters of the horizon, which on a long path leaves almost no room, and we did not time that.

At three times capacity there are few streams, and little changed. In one pair of runs each, on three cores of a busy machine, the others' bets in time went from 95.3 to 96.6% in `token-surge`, and from 99.5 to 99.6% in `hot-surge`.

**The queue of reads** was timed in the first burst of `drill big-day --seed 1`, stopped at 30 s and so not audited. Reads refused as overloaded fell from 26,000 a second to none, in one pair of runs on a quiet host.
Both had the longer slices below. Bets did not gain: 174,000 a second against 186,000.

**The whole day shows no sure gain.** We ran `drill big-day --seed 5 --scale 0.25 --duration 60s` in turn on eight cores of a busy machine, and every audit passed.
The worst 10 s had a p99.9 of 1,542, 2,318 and 946 ms at `2554c520`, and of 959, 2,755 and 556 at `f57741ec`. Beyond the 32 changes of owner that the faults cause, there were 0, 2 and 0, and then 0, 5 and 2.

**Keeping the load off the nodes' cores** was not timed well by itself. With it and the old grants, five runs had 41 to 84% in time. One without it had 88%, of a capacity that its host had cut by a third.

## What failed
Each is one or two runs of that burst, some with other changes beside it. As it was, 144,000 and 159,000 bets and retries were answered a second, while the host took 2 to 3 cores.

| Option | Answered a second; cores that the host took | |
| --- | --- | --- |
| Credits allow 200 ms of queueing, and not 70 | 154,000; none | The refusals only move from the credits to the shard's queue, where they cost more |
| A bet with a credit is refused by no queue, or only by one of 1 s | 176,000; 3. 135,000; 5 | At ten times capacity, 55 and 61% were in time, and p99.9 was 1.8 s |
| That, with credits for four horizons, and rests of three beats | 176,000; 3 | Almost nothing was refused, and no more was decided. So refusals are not what limits this burst |
| A shard may start calls for 12 ms of a turn, and not 4 | 186,000; none | No unchanged run had so quiet a host. At ten times capacity it had the worst run of all, with 36% and 8 changes of owner |
| Rests of up to four beats, beside those slices | 162,000; 3 | |
| No rests, at ten times capacity | | 93% in time, of a capacity of 236,000, against 84% of 293,000. So rests are not what had made it worse |

We had guessed that credits shrink without end when the wait is for a core. They stayed at 3,000 to 16,000 a node.
We did not try keeping reads at a reader that is judged slow, since a starved node must still lose them.

## Where the rest of the distance lies
[The roofline](rests.md#the-roofline) of a burst is about 7 cores. On a quiet host it had 26, and decided about two thirds of its bets at once.

- **The load** takes 10 of those, the eight nodes 14, and the relay and the witnesses 2. No function in any of them is worth more than a few per cent, but for system calls, which are a quarter. The CPU for a bet or a read is as it was.
- **Five cores stay idle,** in every run, while threads queue. Linux stops looking for an idle core when a group of them is about 85% busy (`SIS_UTIL`), which would fit. We did not check it.
- **The hot owner's loop** is in a turn for 80% of the time. In a profile from separate machines, deciding is a twentieth of that. The rest is finding keys and totals, applying, and copying calls from queue to queue.
- **Ten times capacity.** The nodes decide 70 to 90% of what they do in the closed loop, which has fewer streams and so larger messages. A tenth of that is late, [much of it at the start](bugs/a-surge-begins-with-a-long-queue.md).
- **Single calls at twice capacity** had 34, 40 and 82% in time, on two cores of a busy machine. No owner changed in those runs, so we still do not know why they once did.

## When to decide again
If long paths bear it, cut the grants to three quarters. If programs with many clients see `ErrBusy` at the start of a burst, count only the streams that have lately sent.
