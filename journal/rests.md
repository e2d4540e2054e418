# Rests, and what else ended the big day's collapse

2027-01-08. Rests stand, but [their periods](periods-of-turns.md) are now chosen otherwise. [The line](the-line.md) has replaced the pushback and the shedding.

- **Decision:** a busy node whose loop has to wait for a core takes turns only on the beat, and then on every other beat. Refused writes are asked back no faster than they can be taken.
- **The number:** the big day's worst 10 s have a p99.9 of 8.8 s, where they had 77. A backlog is gone 2 to 8 s after its burst. At scale 0.5 the loss in a burst has 559 ms, where 0.4 had 2.2 s.
- **Price:** while it rests for two beats, the median bet waits about 35 ms longer. A busy node keeps up to 256 MiB more garbage.

## The problem
At `72377588` [the big day](big-day.md#at-full-scale) never recovered from its first burst, and p99.9 was 77 s. A burst needs more than the machine has, but that explains only seconds.
The rest was feedback: everything that was late made more work. Refused calls came back every 65 ms, held-back ones polled for a credit, and every late read was sent twice.

## The roofline
A burst is 250,000 bets, 750,000 reads and 30,000 old keys a second. The least is an estimate from [the primitives](the-beat.md#the-roofline) and [the cost of a call](cost-of-a-call.md).
What we measured is from the second burst at `02766055`, in which under half of the bets were decided at once.

| Cores | The least | Measured | Where the difference lies |
| --- | ---: | ---: | --- |
| The loops: deciding, applying on four copies, and peers' frames | 1.0 | 3.6 | Cache misses. A call is 392 bytes and an answer 400, and each is copied through three queues |
| 125,000 single calls | 1.4 | 3.8 | Each refused call was read about three times |
| Streams | 0.6 | 1.2 | An allocation for each item |
| Old keys | 0.3 | 2.6 | A retry reads its whole entry, which on a hot shard has hundreds of bets. From a volume it also decompresses and hashes them |
| Logs, the index and packing | 0.5 | 1.7 | Packing was half of it |
| Go's collector and scheduler | 0 | 1.7 | |
| **The eight nodes** | **3.8** | **14.7** | |
| The witnesses; the relay | 0.1; 0.3 | 1.1; 1.1 | |
| The load | 2.5 | 10.4 | A write for each call, and over a kilobyte of garbage for each read |

Of 32 cores, only about 27 can be had: the rest stay idle or wait for the disk while threads queue. We did not find out why, and to give each process cores of its own did not help.

## What each change gains
Identical runs differ much, above all when the VM's host is busy. Each figure is from one run, so trust only the large differences.

| Change | By itself |
| --- | --- |
| **Rests** | Between bursts a node takes 2,800 turns and 1,060 syncs a second. Resting in a burst it takes 136 and 127. The nodes then decide 158,000 bets a second on 14.1 cores, against 100,000 on 14.9, and the relay takes 1.1 cores against 2.5 |
| Witnesses rest too | 0.34 cores each in a burst, and then 0.24 |
| **The collector aims for one cycle in 2 s** | As `GOGC=400`, it took a short burst's p99.9 at scale 0.6 from 2,615 ms to 146 |
| **Single calls are refused unread** once a connection has been behind for 400 ms, and **the pushback grows** with the refusals | Together: at twice capacity, 39% of capacity was in time against 5%, and p99.9 to be told was 1.5 s against 11.4 |
| **A token can count on its usual rate** | Beside another's surge, 87% of its bets were in time against 72% |
| A flood must leave it a margin | On one busy host, margins of 1, 2 and **3** gave 84%, 97% and 98%. With 1, two thirds of its losses were late, and not refused |
| The stock clients' alarms ring from one goroutine | Starting goroutines and growing their stacks fell from 12% of the load's profile to under 2% |
| Tasks use their goroutines again | Growing stacks was 1.5 to 1.9% of a node's profile |
| Packing is put off while writes queue | It was 6% of a node's profile in a burst |

These were not timed by themselves: the SDK's lines for held-back writes, the bound on hedged reads, one answer for the same reads of a message,
and waking a resting loop by a deadline as well, which puts it ahead of other goroutines.

## What failed, or was left out
- **Reads that give way to bets** are in `718ae1b9`. While writes queued, the node told each stream of reads a rate, which fell quickly and rose slowly, and the SDK held the rest back.
  In one pair of runs the first burst's median fell from 566 ms to 313. But p99.9 was 5.7 s against 6.0, and the second burst's backlog lasted longer: over 9.4 s against 7.9.
  The load's CPU did not fall, since a read that is held back still costs it. It might pay where clients have machines of their own.
- **Resting whenever the loop is busy** was the first rule. A hot market's loop is busy with bets, which rests do not make fewer, so they only added to the wait. It now goes by how late the loop is woken.
- **Decoding a volume's tails a varint at a time,** and not a byte: 366 µs a block against 376, which is within the noise.
- **Not reading a stream of reads** was not built. It shares its connection's window with the bets.

## Where the rest of the distance lies
- **The big day.** A first burst is decided at about 160,000 bets a second of 250,000, and later ones at 100,000 to 150,000. So over 400,000 bets wait, and the last of them for seconds.
  The table above says where the cores go. The largest steps would be a load on other machines, and a retry that reads one record and not its entry. The hot owner's loop is in a turn for 80% of the time, and would be next.
- **A host that steals.** On a VM that lost 7 to 11 of its cores, the rate between bursts was itself too much, and waits grew to 98 s. That run had the pacing of reads. Without it they reached 35 s in the first minute.
  The load's SDK then also took live nodes for silent, and moved all of their calls.
- **The peak's CPU** is still [the price of a beat](the-beat.md#where-the-rest-of-the-distance-lies). Rests would save much of it, but not with a median of 42 ms.
  Our own time limit of 370 s ended the one run of five minutes before it had reported, so it gave no figure.
- **One market** is bound by its owner's loop, which is in a turn for 88 to 90% of the time at 420,000 to 447,000 a second. No function takes more than 7% of it.
- **Ten times capacity** is now 3.6 million bets a second from one process. It had 52% of capacity in time, where [an earlier run](credits.md#measured) had 103%. We did not find out whether the load or the nodes gave way.
- **Another token's bets** are no longer refused, but 6% of those on the hot shard are late in the flood's queue. A queue for each token at the owner was not built.
- **Owners** changed twice in one of four runs of single calls at twice capacity. That run's logs were not kept, and no test shows it.

## When to decide again
If `homeward_rest_seconds` is above zero on a machine with cores to spare, its timers are late for another reason, and the rule should ask the kernel how long the thread waited to run.

## Ten times capacity, again

`overload --times 10` was timed alternately, three times each, on a host that stole up to 2 cores. At `5f0b9159`, 76, 45 and 61% of capacity was decided in time, and at `b8729e24`, 49, 43 and 50%.
Refusals had a p99.9 of 308, 157 and 592 ms, and then 348, 2,185 and 1,715. So rests, or something beside them, may have made it worse. Only the later build was back to normal in every run.
[Much of the cause was in the grants](the-start-of-a-surge.md).

## Half the garbage

The collector's pacing (`b71ed262`) first allowed 512 MiB of garbage. We overlooked that one caller can fill it, and that [a flood may grow a node by 512 MiB in all](real-memory.md#the-guard-alone). Since `0e435e09` it allows 256.
Each figure is one run's largest growth of a node, in MiB, on 6 cores of a busy machine.

| Flood | With 512 MiB | With 256 |
| --- | ---: | ---: |
| One bet on each of 4 million markets that do not exist | **580, 588, 594** | 334, 337, 335, 336 |
| Four streams of reads with huge names, whose refusals are never read | **641, 641, 574** | 324, 349, 364, 326 |

With `GOGC=100`, which turns the pacing off, the second grew a node by 128 MiB. So it was garbage, and not the queue of reads or the credits, which we had suspected too.
We kept the pacing for what it gains in a burst. But a node with under 512 MiB live may now collect up to twice as often in one. **We did not time that:** figures from builds between those two commits had the larger allowance.
