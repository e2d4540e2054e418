# Old keys, and tables that grow at once

2027-01-10. This stands. It answers two questions of [where the time goes](where-the-time-goes.md).

- **Decision:** a hot market's totals and filter grow a little at a time. A large packed entry is cut into slices, and pieces are not compressed while the disk has room.
- **The number:** each replica's loop lost 190 ms in half a second at a market's 1.57 millionth bet, and no longer does. Decoding a packed bet for a retry took 29 to 154 µs, and takes 6 to 13 in a piece.
- **Price:** a piece takes 53 bytes a bet, where it took 31 to 35. A hot market's volumes take 6 to 8% more. **An old key still costs about 27 µs in all, against a goal of 12.**

All figures but the big day's are from three cores of a busy machine.

## The cliff in a long burst
Waits rose from a burst's third second, and a burst of 2 s never showed it. The hot market has 1 to 1.25 million bets when its burst begins, and so reaches 1.57 million 2 to 4 s later. Two things happen there, on every replica.

- Its totals are 256 tables, so that no one of them takes long to double. But they fill at the same rate, and all doubled within 40,000 bets.
- Each bet puts two keys in its filter, which gains a layer of 24 MB at 3.1 million keys. Keys land at random, so all of its pages were faulted in at once.

`BenchmarkHotMarket` takes 4 million bets. With the thread's CPU time and faults printed for each 15,000, which is a tenth of a second of a burst:

| | A usual stretch | From 1.53 to 1.6 million | The worst of all |
| --- | --- | --- | --- |
| Before | 27 ms | 46, 64, 70, 84 and 52 ms, with 32,000 faults | 84 ms, and 14,000 faults |
| After | 31 ms | None with over 1,500 faults | 48 ms, and 1,650 faults |

That is one run each, and the two changes were not timed apart. The tables now begin at sizes that differ by up to twice, and the next layer is touched a page at a time while the one before it fills.
Totals then take about 32 bytes a name at any size, where they swung from 21 to 43, so their bound rose from 512 MiB to 640.

Our first suspects were totals that are dropped and a checkpoint that falls behind. No market of the big day comes near the first, and we saw no sign of the second.

## What a rebuild's donors spent
We expected reading, copying and applying. Those hardly showed in the profiles. Packing took up to 0.4 cores for a few seconds, and **searches for old keys took up to 1.5**, two thirds of that in decoding.
A rebuild has its donors pack all that they have, and a block ends only between entries. So a retry decoded a whole entry of the hot market, and an overload makes those larger, which feeds it.
The same sets in on every node once its first segments are packed, which is why later bursts were worse.

These are real records of a big day, regrouped. Each cell is the bytes for a record, and the µs to decode one.

| Records in an entry | 15 | 400 | 1,400 | Packing, µs a record | |
| --- | --- | --- | --- | --- | --- |
| As it was | 35.1, 29 | 32.3, 54 | 31.1, 154 | 0.4 to 1.0 | Still for backups, and for pieces in a store |
| Slices of 32 KiB | 35.1, 29 | 32.3, 54 | 33.2, 88 | 0.7 to 1.0 | |
| **Slices of 16 KiB** | 35.1, 29 | 34.3, 38 | 33.8, 51 | 0.7 to 1.0 | Volumes |
| Slices of 8 KiB | 35.1, 29 | 35.6, 36 | 35.1, 41 | 0.8 to 1.0 | Huffman tables are the floor |
| Those, with no entropy coding | 47.1, 16 | 46.3, 12 | 45.8, 14 | 0.4 to 0.6 | Pieces, in `40f703c7` |
| **Slices of 4 KiB, not compressed** | 52.9, 9 | 53.5, 6 | 53.2, 13 | 0.3 | Pieces |

**The format did not change.** zstd frames that follow each other decode as one, and the list of slices is a frame that zstd skips. `f1015449` and `2920495c` read such files, so nothing waits for a protocol.
No proof covers that list, so a key that the slices lack is looked for in the whole block.

Opening and closing the file was then a quarter of a search, so up to 128 stay open. A leaf of the index is checked and searched in one pass, where it took two.

| Not built | Why |
| --- | --- |
| Keep minutes of segments unpacked | It would push packing out of a drill's two minutes, and leave it all to a rebuild. A rebuilt replica has no segments anyway |
| A format with fields of fixed width, read without decoding | About as small on the load's ids, but not on real ones, and it would be a new format for ever |
| A record's offset in its link | A new format of the index. It would save half of a search in a segment |
| Mapping the files | A third of a search is system calls. But a fault stops a thread unseen, and a bad sector becomes a signal |

## The big day
One run each on a VM of 32 cores, cut off before the audit. Both have the first fix. **In the first the host took about two cores, so only the CPU figures compare.**

| | `aab61577` | `40f703c7`, with slices |
| --- | --- | --- |
| The busiest node in the calm, from 65 to 78 s, in cores | 2.1 | 1.7 |
| In the rebuild, from 100 to 109 s | 3.5 | 2.4 |
| In the burst that follows | 3.3 | 2.4 |
| The worst second's p99.9 in the two bursts with no fault, ms | 6,033 and 9,322 | 323 and 248 |
| When North returns | 399 | 219 |
| In the rebuild | 280 | 211 |
| In its burst | 5,607 | 282 for four seconds, and then 832 |

Shards went home during that last burst. Whether that made its end slow was not traced.

## Garbage
At the funded peak a node has 420 MB live, of which accounts are 170, and its heap doubled. It makes 85 MB of garbage a second, so it collected every 4.5 s, where the aim is 2.
The least headroom is now what a collection scans. Resident memory went from 905 MB to 690 to 840, in one run each on a busy machine. **The goal is 600.**

## What should make us decide again
- Retries that are mostly older than a volume, which is a minute of a hot market. They cost 30 to 50 µs to decode.
- Hundreds of shards on a node with a small disk, since each may keep a third of `volume_bytes` more.
