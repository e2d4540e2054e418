# The log: Pebble against segment files

**Partly replaced.** Segments stand, but hold only the newest entries. The rest move to [volumes](volumes.md).

Every bet waits for a sync in each region, so the slowest syncs set the slowest answers. A node appends 10,000 to
25,000 small entries a second, for dozens of shards, and almost never changes one. That is not what a sorted store is
for: Pebble writes each entry to its own log, then to a table, then again in compactions, on the disk that the syncs
need. So we built both behind one seam, and held them to one suite. Only the segments remain. Commit `4aeb1e2` is
the last that has both, and the place to repeat the comparison.

All figures are from one 32-core virtual machine with one ext4 disk. For the comparison of engines it was busy with
other work (load average 30 to 110), so the tails are noisy, and only neighbouring runs should be compared.

## How to write
Seven writers, each syncing up to 2,000 times a second, for 2.5 s. Each cell has two runs, in milliseconds.

| File | 3 MB/s each: p50 | p99.9 | 20 MB/s each: p50 | p99.9 | Disk's MB/s at 20 |
| --- | --- | --- | --- | --- | --- |
| Growing | 0.83, 1.14 | 5.2, 5.9 | 1.04, 0.95 | 3.6, 2.1 | 199, 226 |
| `fallocate` | 0.67, 0.65 | 2.7, 4.2 | 1.06, 1.08 | 6.7, 6.2 | 196, 192 |
| 64 KiB of zeros ahead | 0.40, 0.41 | 1.7, 1.8 | 0.54, 0.52 | 5.9, 4.1 | 303, 310 |
| 256 KiB | 0.45, 0.43 | 4.3, 1.8 | 0.53, 0.40 | 3.8, 2.3 | 316, 320 |
| 1 MiB | 0.38, 0.43 | 4.7, 3.4 | 0.50, 0.42 | 4.3, 4.4 | 320, 325 |

Zeros halve the median. At 3 MB/s they are free: the disk wrote 80 to 91 MB/s in every row, because small syncs rewrite
whole blocks anyway. At 20 MB/s they cost half as much again, and do nothing for the tail. So an append that passes the
end of the file writes 128 KiB of zeros after itself, but only while appends average under 4 KiB. That needs no
background writer, and leaves no slack to speak of. In the finished engine, p50 was 0.49 and 0.60 ms with zeros, and
1.37 and 1.12 ms without; the tails were within the noise.

Removing a file held up another file's sync by at most 1.7 ms at 4 MiB, 5.5 ms at 64 MiB and 9.8 ms at 256 MiB. So a
segment is 64 MiB, a witness starts a new one once it has forgotten 8 MiB, and removals are paced.

## The two engines
`go test ./internal/storage/store -bench Write -benchtime 12000x`: each node writes 20 entries of 80 to 300 bytes every
millisecond, over 48 shards, in an open loop. The heavy load adds one entry of 32 KiB each time. Two runs, alternated.

| | Pebble | Segments |
| --- | --- | --- |
| 7 nodes at 4 MB/s: write to synced, p50 | 2.1, 1.9 ms | 1.4, 1.7 ms |
| p99 | 7.8, 8.3 ms | 4.6, 5.6 ms |
| p99.9 | 17.8, 14.3 ms | 6.9, 9.4 ms |
| Cores a node, the load's own included | 0.51, 0.48 | 0.26, 0.23 |
| 2 nodes at 36 MB/s: p50 | 1.6, 1.5 ms | 1.1, 1.1 ms |
| p99.9 | 9.0, 10.5 ms | 10.7, 10.5 ms |
| Cores a node | 0.92, 0.84 | 0.45, 0.40 |
| Bytes written for each byte of data | 3.5, 3.4 | 1.1, 1.1 |

The last row is the kernel's count for the process. At the light load it gave 3.5 for Pebble and anything from 2.1 to
10.4 for segments. We take that for the kernel counting a whole folio of zeros each time that part of it is written
over, since the disk's own counters, in the first table, show no such cost.

`-bench Stored -benchtime 1x`: five million such entries, about 1 GB.

| | Pebble | Segments |
| --- | --- | --- |
| Bytes of file for each entry, beyond its data | 49.5 | 11.8 |
| Open, with nothing cached | 1.53 s | 0.10 s |
| One entry at random | 95 µs | 8.5 µs |
| One shard in order, cached | 1,640,000 entries/s | 590,000 |
| One shard in order, nothing cached | 650,000 entries/s | 135,000 |

With 50 million entries in 200 segments (of two bytes each, to spare the disk), Open took 74 ms and left under 3 MB on
the heap, and a read with nothing cached took 0.27 ms. That Open had a small last segment; the 0.10 s above includes
replaying one of ordinary size.

## The choice
Segments: half the CPU, a third of the writing under heavy load, a quarter of the overhead, and a shorter tail at the
load that we expect. The price is the last two rows. One shard's entries lie among all the others', so to read one
shard from a cold disk is to read the whole log. Shards that catch up together share those reads, as long as they stay
within the kernel's cache of each other. A repair is also blunter: it took every shard back to the first bad frame,
until [an independent check](independent-check.md) showed what that costs.

## Wrong guesses, and what the tests found
- We told the kernel to read ahead during a catch-up, thinking that scattered reads would hide the pattern from it.
  That was slower: 78,000 entries/s against 123,000 cold, and 379,000 against 636,000 cached. It is gone.
- The first draft began a new segment within an append. A witness that forgets an outage's entries and then falls idle
  would never have given the space back. Segments now roll in the background.
- In either engine, a log cut off at its end looks like a crash. So the mark is copied to a small file every 50 ms,
  without a sync, and a log that ends before that floor is damaged.
- Cutting the power at random steps left Pebble (v2.1.7) unable to open in about one run of the test in three. It makes
  a manifest and the marker that names it with no sync of the directory between them. Its adapter adds that sync.
- We planted eight bugs in the store. The suite caught five. It missed: no rewrite of the last frame at Open, a summary
  synced together with its table, and no check of the floor. Two new tests catch those three.
