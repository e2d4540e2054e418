# The tail at the peak

## The problem

At the peak the median bet waited 42 ms and p99.9 was 68, over a floor of 35. Most seconds had a p99.9 near 50 ms, but one in
ten had about 72, and we did not know why.

We stamped one bet in eight at ten points on its way, in every process, along with each turn, sync, collection and checkpoint.
That code is not kept. The runs are `homeward drill peak`, of 12 to 24 s, on two kinds of 32-core VM. The *shared* one had
other work on it, and gave the drill 20 cores. The *quiet* ones ran nothing else, but their hosts did: the same program's
median was anywhere from 41.9 to 44.6 ms within five minutes. So compare only neighbouring runs.

## Where the time goes

Means in ms, beyond the 35, from one run before these changes and one after the first, both on the shared machine. The
second also had a cheaper API.

| | At home | Away | Away, after |
| --- | ---: | ---: | ---: |
| From when it is due to the node's loop: the load, the client, the gateway | 1.15 | 1.15 | 1.06 |
| To the owner | 0.05 | 0.80 | 0.69 |
| Waiting for the seal | 1.26 | 1.27 | 1.27 |
| The entry's way to the other region | 0.82 | 0.92 | 0.82 |
| The sync there | 0.80 | 0.95 | 0.85 |
| From that sync to the answer | 0.84 | 1.23 | 0.57 |
| Back to the client | 0.65 | 0.64 | 0.50 |
| In all, with the 35 | 40.6 | 42.0 | 40.8 |

Nothing in it is large. A turn takes 0.04 ms and a sync 0.37; the rest is some twenty threads being woken, one after another.

## One second in ten is the machine

Every ten seconds, all seven nodes' syncs stopped together for 24 to 40 ms. Nothing of ours ran at those moments, and the loops
and the relay kept time. A probe with no Homeward in it, which read, wrote and synced one block in a loop, stalled at 729.743,
739.744, 749.745 and 759.744 s, for 23 to 27 ms, and three times in the *read*. So it is the virtual disk, on a timer. On a
quiet machine the probe saw no stall in 21 s.

No design avoids that while every copy is on the one disk. A stall of 25 ms in each 10 s catches 0.25% of the bets, so it alone
decides p99.9: the first run above had 65.0 ms, and 50.9 without its first second and its two stalls. Separate machines do
not stall together.

## What we changed

**Either third copy will do** (`4eab698`). The slowest bets had nearly all entered away from their owner, and lost most of their
time after their own replica had synced. They were waiting for the copy that makes a majority: the owner's neighbour's, of
which they heard by way of the owner. That is five turns on three nodes. The waiting replica's own neighbour has a copy just as
good, so now it says so directly, and the quicker of the two counts. The [near side](near-side.md) already did that when it needed both. The
release rule is the same. Played on six recorded runs, it promised 0.7 to 2.9 ms
of p99.9.

**Each node of the rig has cores of its own**, on a computer with enough. Of the turns that took over 2 ms on a quiet machine,
84 to 89% had been preempted, though the nodes kept only nine cores busy: the kernel runs a woken thread where its waker ran. Pinning cut
the turns over 1.5 ms from 430 to 1,280 in a run, to 49 and 108. This makes the rig more like separate machines. It does nothing
for a real cluster, whose nodes are apart already.

**A busy node seals less often, and rests less.** It used to rest up to 8 ms between turns. But a bet waits for four or five
turns and only one seal, and most of the cost follows from the seals. Now that period lies between seals, and a quarter of it
between turns. At the peak the period is zero either way.

| 450,000 a second, one copy, 5 s, shared | p50 | p99.9 | CPU seconds |
| --- | ---: | ---: | ---: |
| A turn in each period (two runs) | 63.5, 64.3 | 98.6, 116.4 | 29.7, 31.0 |
| A seal in each, and four turns (kept) | 53.1 | 72.0 | 29.4 |
| A seal in each, and no rest | 51.0 | 76.4 | 36.5 |

At 300,000, with 125,000 on the hot market, three alternate runs each gave a p50 of 65 to 67 before and 53 to 54 after, for the
same CPU. p99.9 was 98, 93 and 99 before, and 94, 87 and 305 after; we do not know what held up that last run. At 240,000 with
two copies, where few nodes rest, the differences were within the noise.

## Before and after

One program on a quiet machine, with the three changes switched off and on by turns, three times. The runs were not audited.

| `homeward drill peak` | p50 before | after | p99.9 before | after | CPU |
| --- | --- | --- | --- | --- | ---: |
| 16 s | 42.8, 41.9, 42.1 | 40.4, 40.2, 40.6 | 64.6, 53.6, 56.4 | 47.6, 46.9, 47.9 | -5% |
| 10 s, and no cores of their own | | 41.9, 41.7, 42.1 | | 53.2, 55.6, 59.6 | +1% |
| 500,000 a second, one copy, 6 s | 70.1, 68.7, 68.9 | 55.9, 56.6, 56.0 | 107, 97, 95 | 76, 104, 75 | -2% |
| All nodes on four cores, 6 s | 53.4, 51.0, 54.2 | 48.5, 48.7, 46.5 | 154, 106, 131 | 120, 114, 136 | +3% |
| JSON, 5 s | 47.6, 46.5, 47.9 | 41.4, 41.7, 41.8 | 78, 64, 66 | 60, 54, 60 | +8% |

So most of the gain at the peak is the rig's. The third copy shortens its own step, from 2.0 and 2.2 ms to 0.9 and 1.4 on a quiet
machine, but by itself that is lost in the noise of the whole. It is meant for a cluster in which one disk is slow, and there
only the simulator has shown it (`either-third-copy.txt`). Offered 180,000 bets a second on four cores, in one run each, the cluster decided
148,000, against 147,000. On four cores of the shared machine, three pairs showed no gain: p99.9 was 89, 113 and 123 before,
and 123, 101 and 128 after.

## Wrong guesses

Each is from a quiet machine, in one run or two.

- **That the index's merges made the stall.** The hot shard merges every ten seconds too, and then removes files on a disk that
  discards. But the times did not match. A checkpoint does raise the p99 of the syncs beside it, by 0.2 to 1.2 ms.
- **That sealing sooner would help.** At 1 ms apart, p50 was 43.9 against 44.6, but p99.9 80 against 71, for a tenth more CPU. At
  4 ms they were 43.8 and 66, on that busy host. We kept 2.5.
- **That the nodes' collectors mattered.** With GOGC at 400, p99.9 was 87 against 71. With a heap touched in advance and a third
  of the collections, it was 58.5 and 71.0 against 60.9 and 54.0. Those two runs did catch the *load* pausing, once for 32 ms in
  a collection. It now collects early.
- **That the scheduler could be asked nicely.** A slice of 0.1 ms gave 53.3 and 55.7, and `SCHED_BATCH` 56.5 and 54.0, against 52.5
  and 55.6. Eight threads a node gave 55.9 against 54.0, and two gave 92 against 71.
- **That one notice to the near side would do**, with the neighbour's copy left for the next message to mention: 55.9 and 54.6.

## What is left

A bet that enters away still waits for two particular disks, its owner's and its entrance's. An entrance could answer from its
neighbour's copy before it has synced its own, and an owner could release on its neighbour's. Either would change a safety rule,
since a replica applies only what it has synced. Neither can show a gain on one shared disk, so we did not try them.
