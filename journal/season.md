# A season: the archive at 30 and 300 million bets

**This stands.** Volumes, rebuilds, stores and the thin index were run together at the peak. A wiped node or region votes in under 1.5 s at both sizes, and 1 to 2 bytes a bet stay on each disk.
What misses: a storm of old retries delays new bets by more than 10 ms, and the large run's audit was not finished. [The manual](../docs/archive.md#what-was-measured) has the current figures.

## The runs
All were on an idle machine of 32 cores, whose host took up to three of them.

| Run | What came of it |
| --- | --- |
| `drill node-wipe --history 30000000`, here and at `ccb1f64` | Both were stopped after 200 s, in their audits, and so gave no report. `ccb1f64` audited its 5,600 busiest markets in 15 s, and this build 4,700 in 80 |
| `drill season` | Stopped after 320 s. It placed 27 million bets in 51 s, and then waited 257 s for them to leave the disks |
| The same, with quicker packing | It waited 76 s, and passed. Beside the retries, p99.9 rose from 58 to 116 ms, and p50 from 43 to 63 |
| 300 million, with a limit on decoding | Stopped after 892 s, with 70% of the history audited in North. The history took 661 s. Beside the retries p50 rose from 45 to 55 ms, with two threads a node |

The machine could be had for only 15 minutes a run. The large run had six nodes a region so that its audit would be quicker, and one copy so that its history would be.
That guess was wrong: it placed 480,000 bets a second, about as many as three nodes with two copies do. With one copy a wiped node has no neighbour, so it says nothing of the bytes between the regions.
Its largest node had 500, 479, 549, 532, 546, 494, 502, 706, 475 and 617 MB after each tenth.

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
| Search the column of request ids, and join one record. Not built | The best that is left. But the ledger would have to ask for a key, and not for a batch |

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
