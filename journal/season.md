# A season: the archive at 30 and 300 million bets

**This stands.** Volumes, rebuilds, stores and the thin index were run together at the peak. A wiped node or region votes in under 1.5 s at both sizes, and 1 to 2 bytes a bet stay on each disk.
What misses: a storm of old retries delays new bets by more than 10 ms, and neither large run reached the end of its audit. [The last figures](#the-last-figures) follow the runs.

## The runs
All were on an idle machine of 32 cores, whose host took up to four of them.

| Run | What came of it |
| --- | --- |
| `drill node-wipe --history 30000000`, here and at `ccb1f64` | Both were stopped after 200 s, in their audits, and so gave no report. `ccb1f64` audited its 5,600 busiest markets in 15 s, and this build 4,700 in 80 |
| `drill season` | Stopped after 320 s. It placed 27 million bets in 51 s, and then waited 257 s for them to leave the disks |
| The same, with quicker packing | It waited 76 s, and passed. Beside the retries, p99.9 rose from 58 to 116 ms, and p50 from 43 to 63 |
| 300 million, with a limit on decoding | Stopped after 892 s, with 70% of the history audited in North. The history took 661 s. Beside the retries p50 rose from 45 to 55 ms, with two threads a node |
| 30 million, once a retry read one record, stopped after the retries | The host took 8% of the cores. p50 rose from 43-48 to 51-57 ms, and each second's p99.9 from 54-69 to 71-111 |
| 20 million, placed directly, with `--nodes 6 --copies 1 --duration 9s` | Passed. It placed 750,000 bets a second, and audited 2.2 million in each region. So 300 million should take 11 minutes |
| 300 million, likewise, with `--duration 54s`, at `55b93536` | Stopped after 900 s, while the host took 4.3 cores on average. Our script was to print the log once the drill had ended, and left it only 10 s for that. So nothing is known of the run, not even whether it was slow or stuck |
| The same with `--scale 0.25`, at `05df28fc`, with no limit on its time, on 32 cores that other tests shared | Passed in 767 s, so the earlier runs were slow and not stuck. It placed 623,000 bets a second, and audited the whole history from each region's feed in 137 s |

The machine could be had for only 15 minutes a run. The large run had six nodes a region so that its audit would be quicker, and one copy so that its history would be.
That guess was wrong: it placed 480,000 bets a second, about as many as three nodes with two copies do. With one copy a wiped node has no neighbour, so it says nothing of the bytes between the regions.
Its largest node had 500, 479, 549, 532, 546, 494, 502, 706, 475 and 617 MB after each tenth.

## The last figures
All nodes, the load and the stores, which were folders, shared one machine. Each figure is of one run, unless it gives a range.

`homeward drill season` places a history on markets that it closes, and waits until that is evicted. At the peak it then retries old bets, and wipes a node and then a region.
It wipes that region again, kills the other as soon as the first has its indexes, and audits it all. Both runs had 32 cores. The first is of an earlier build, with no second wipe, and retries that cost half as much again. The second has a quarter of the load, and shared its machine:

| | `--volume-bytes 8MiB` | `--history 300000000 --nodes 6 --copies 1 --duration 54s --volume-bytes 16MiB --scale 0.25` |
| --- | --- | --- |
| Bets of history | 30 million | 300 million |
| Left on each copy's disk | 1.8 bytes a bet | 0.9 |
| The largest node, after the first tenth and at the end | 853 and 907 MB | 466 and 540 MB |
| A wiped node votes, and has every copy | 0.3 and 3.8 s | 0.9 and 2.3 s |
| A wiped region | 1.0 and 5.2 s | 1.5 and 2.8 s |
| Sent between the regions | For the node, 0 of 193 MB. For the region, 334 of 627 | 86 of 107 MB, and 500 of 500 |
| New bets' p99.9 meanwhile | 107 and 130 ms | 124 and 149 ms |
| New bets' p99.9, before and beside 30,000 retries a second from the disks and 1,000 from the stores | 56 and 74 ms, in a later run. **That [misses](#old-retries)** the drill's limit, a rise of 10 | 67 and 63 ms |
| Wrong answers | None | None. The audit took 137 s |

| Later runs, on 32 cores | |
| --- | --- |
| The other region is killed once a wiped one has its indexes, with 20 million bets, six nodes and one copy | That took 1.5 s. Every shard took bets 0.6 s later, with no operator and no wrong answer |
| New bets' p99.9 in each second before and beside those retries, with 30 million bets, while the host took two cores | 54 to 69 and 71 to 111 ms. **That still misses the limit** |

[On separate machines](big-day-on-separate-machines.md) a rebuild has filled its donors' links, and lifted p99.9 to 470 ms in its worst second. The goal is 250.

| With no archive: `bench/rebuild.sh PROGRAM 30000000 0.25`, on four busy cores | `ccb1f64` | Now |
| --- | --- | --- |
| Bytes a bet in each copy | 69.3 | 45.0 |
| A wiped node votes, at a quarter of the peak | 24 to 33 s | 0.4 s |
| It has every copy | 26 to 33 s | 4.9 to 5.8 s |

| With 33 million bets from disks of `ccb1f64`, on four busy cores | Seconds | Memory |
| --- | --- | --- |
| Packing those disks, while 6,000 bets a second kept a p99.9 of 110 ms | 120 | |
| `backup`, of evicted volumes | 61 | 230 MB |
| `verify`, of the backup and of a store | 31 and 40 | 790 MB |
| `restore` from one store, and the first start, which makes the indexes | 66 and 62 | 630 MB |

## Placing the history
One copy was no quicker than two because the drill itself took 8 to 10 cores, as much as all the nodes. The SDK keeps a call for each bet, and most of its time went on touching those.
A wave's bets now go straight to their owners, a message at a time, and the SDK gets only those that were refused. Each answer is checked as before.

| With one copy | Bets a second, through the SDK | Directly | The drill's cores |
| --- | --- | --- | --- |
| Three nodes a region | 560,000 | 840,000 | 9.6, then 5.1 |
| Six | 500,000, on a noisy host | 750,000 | 8.5, then 4.3 |

The audit was left as it is. At 2.2 million records a second it is near the feed's own limit, of 400,000 for each node.

## Losing the other region after a wipe
The drill's last fault kills the other region as soon as every replica of the wiped one says that it has a ledger and is not behind.

| History | It had its indexes | Every shard took bets after the kill |
| --- | --- | --- |
| 20 million, on 32 cores. The load had ended by then | 1.45 s | 0.61 s |
| 5 million, at a tenth of the peak on four busy cores. Bets went on through it, and p99.9 of those that met the kill was 533 ms | 2.14 s | 0.60 s |

## Against `ccb1f64`
`bench/rebuild.sh` ran each build once, this one first, and wiped a node three times. It had every copy after 5.8, 5.0 and 4.9 s, against 29.7, 25.5 and 33.2. A copy took 64.9% of the disk.
When South was killed just as the wiped node voted, every shard took bets in North 0.4 s later. On an idle machine `ccb1f64` had taken [12.8 s](rebuilds.md), so the gain is larger where cores are short.

Disks that `ccb1f64` had written shrank only to 66%, from 69.6 bytes a bet to 46.2, since the old runs of their index stay as they are.
With a quarter of that history on one market, `ccb1f64` took 104 and 158 s to rebuild a node.

## Packing a backlog
The pace was meant to clear the segments within 20 s. But a byte counted against it about three times: in a piece that was given up at the boundary, in the volume, and in reading each back.
Now a task looks ahead for the boundary before it writes, and volumes that have ended set a pace of their own. Together those cut the wait from 257 to 76 s, of which 40 are `keep_local`. They were not timed apart.

## Old retries
A retry cost 230 µs, and not the 35 of [a block](volumes.md). A block holds whole entries, and those of a history that is placed at full speed have 32 KiB. So have a burst's.
Of that time, a quarter is zstd, over a third is joining the columns, and a tenth is the hash.

That is just over a core of each node's four, yet p50 rose by 20 ms. Our reading is that each beat's searches took every thread, so that the loop woke late, and [rested](rests.md). The rests were not recorded.

| Option | |
| --- | --- |
| **At most half of the threads decode at once** | Reads still wait for the disk side by side. Only the large run had it, on other nodes, so its own gain was not measured |
| Entries of 8 KiB. Not built | It should cut the cost to a quarter. But how far a replica lags is counted in entries, so a burst would make healthy replicas look behind |
| Blocks that split an entry. Not built | The index names only the entry, and the entry's hash needs all of it |
| **Pass over the records before the one that is sought, and join only that** | 70 µs against 150 in `BenchmarkRetry`, and no copy of the entry on the heap. In the drill a whole search now takes 155 µs, or 0.8 of a core |
| Compress fewer small columns. Not built | zstd is now three fifths of a read. But a copy takes 64.9% of the disk that it did at `ccb1f64`, and the goal is 65 |
| Run one search at a time, and double that while the queue stands. Built, and dropped | No gain that could be told from noise: see below |
| No rests. Tried only as a probe | It takes about 2 ms off p50, and leaves the tail |

These runs had 3.4 million bets and no eviction, so every retry was of a local key. There was one of each.

| Each second's figures, in ms | p50 before | beside | p99.9 before | beside |
| --- | --- | --- | --- | --- |
| As it is, while the host took four cores | 44-52 | 51-58 | 55-69 | 70-138 |
| One search at a time | 43-45 | 43-50 | 52-59 | 53-76 |
| No rests | 42-43 | 43-44 | 51-63 | 53-73 |
| Both | 42-43 | 43-44 | 51-60 | 52-75 |
| One at a time, and `GOGC=1500` | 43-45 | 44-54 | 55-59 | 56-143 |

So the reading above explains the median at most. Nodes rested even with one search running, and without rests the tail stayed. It comes in single seconds, and had gone in the storm's last two in the three quiet runs with the usual collector.
Its cause was not found. A larger heap made it worse, so our next guess is the first touch of new memory, as 50,000 closed markets enter the cache.

## Pages of old markets
A page of a sparse market decodes a block for each record, and so costs about four times as much as from segments. Half of a block's time is zstd, most of that in its tables.
A cache of decoded blocks would help only if it held most of a log, and volumes that were sorted by market could not be read in order for the feed. Neither was built.

## What else was mended
- **`verify` and `restore` kept 100 bytes for each market,** which is 3 TB after five years. They now set aside those that are not open, sort them on disk, and check that each one's stretches of positions join.
- **A store that was away could fill the witness.** A replica whose store had not been listed counted as no copy, so nothing was trimmed, although the witness held none of the evicted entries.
  A replica now reports how far it has evicted, and counts for trimming once the witness has forgotten that much. The models have no stores, so only the simulator checks this.
- **With a volume lost from both stores, `status` said that bets were safe.** It now raises an alarm if every replica lacks the same one.
- **A reader had 5 s to list a store,** and five years are 11,000 names a shard. A listing now goes on where the last was cut short.
- **A store of over 1,000 volumes a shard could be rolled back unnoticed for an hour,** since only what followed its last volume was listed. That volume is now listed too, and any loss has the whole folder listed.
- **One old volume that such a store lost was still unnoticed for an hour,** even once the other region had lost its whole store, and `status` said that bets were safe. A shard's volumes are now listed whole
  every minute for each thousand, and in every round while its owner says that it is short of a copy, or does not answer. To do that always would be 1.5 million requests a day after five years.
  `status` counts a listing only if it is under 30 s old. Its exit code can still return to 0 for some seconds while a wiped region lists its store.
- **A volume that was repaired with other bytes got another name,** and the damaged one failed `verify` for ever. Any change to the compression would do that, so `verify` passes over a file that has a sound twin.
- **One wrong bit in a footer cost that copy the whole volume.** The footer is now written twice. Correcting a bit by trying each would have needed no new format, but mends only one.

## Five years
That is 456 billion bets, or 5.25 billion in 21 days.

| | Bytes a bet | Bets | TB |
| --- | --- | --- | --- |
| A store | 35 | Five years | 16 |
| [The thin index](thin-index.md#five-years) | 1.4 | Five years | 0.65 |
| Volumes and their index | 50 | 30 days, and 21 more with no store | 0.4 and 0.25 |
| Index that is not yet thin | 15 | 60 days | 0.25 |
| The witness, with the markets' records | 100 | 21 days | 0.55 |

| Seconds of CPU for each million records | At 4 million | 8 million | 33 million |
| --- | --- | --- | --- |
| `backup` | 0.70 | 0.91 | 0.78 |
| `verify`, of a store | 0.75 | 1.05 | 1.14 |
| `restore` | 1.18 | 1.54 | 1.43 |

So they are linear, on one thread. **A restore of five years would still take over a week, and 27 TB for each copy,** since it writes every entry into segments.
It should write stubs for what a store holds, and make the indexes from there. That is not built.

Decide again on retries if a real storm is of bets that have left the segments, which hold the last half minute of the peak.
