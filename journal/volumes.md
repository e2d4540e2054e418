# Volumes: how old entries leave the log

**This stands,** but [pieces are no longer compressed, and large entries are sliced](old-keys-and-growing-tables.md). Each replica packs its committed entries into compressed files of one shard, below `shard.Log`, and frees their segments. A volume ends where a rule on the entries says.
What settled it: a copy takes 44.8 bytes a bet at 18 million bets, where `ccb1f64` takes 72.8 at 6 million.
Its price: an old entry costs about 35 µs to read, and each replica spends about 2 µs on each record in packing it twice.

All figures are from one machine, on three cores, while others used the rest. Sizes are exact. Times varied by a third between runs.

## The problem
Every record stayed in the write-ahead log, which all of a node's shards share. So nothing could be freed, copied to a peer as a file, or sent to a store. The target was 65% of `ccb1f64`'s disk.

The first plan assumed 100 bytes of log and 15 of index a bet, of which zstd would leave 44 and 15. That guess was wrong. `homeward load` gives 59 and 14, since its request ids have 22 letters, and 16 of the 59 bytes are random.
So 65% is 47 bytes a bet, and the hash chain had since added 32 bytes to each entry.

## What a block holds
Measured on one node's log, from a minute of `homeward load` at `ccb1f64`: 3.8 million records in 352,000 entries, with 54.7 bytes of data a record.

| Block | zstd alone: bytes a record | Read one entry | Columns: bytes a record | Read one entry |
| --- | --- | --- | --- | --- |
| 4 KiB | 38.8 | 10 µs | 30.2 | 18 to 25 µs |
| **8 KiB** | 38.2 | 16 µs | **29.0** | **33 to 42 µs** |
| 16 KiB | 37.8 | 23 µs | 28.0 | 59 µs |
| 32 KiB | 37.6 | 40 µs | 27.3 | 89 to 105 µs |
| 64 KiB | 37.5 | 78 µs | 26.9 | 165 µs |

zstd alone was built first, and replaced before it was committed. With the index it came to about 75%, before any hashes. It finds few repeats, and codes ids, digits and varints with one table.

The plan had refused columns, since a record that they could not rebuild would stop the freeing of disks. So they know only a record's outline, as a guess: three names, two numbers, and a tail that is dealt out varint by varint.
Whatever does not fit is stored as it is, and `FuzzAnyBody` holds them to that. Four to six shared columns gave 29.4 to 29.9 bytes at 16 KiB, against 28.8 in the same trial, and decoded a quarter quicker. But a field that
never changes is free only in a column of its own.

Hashes are computed again on reading. At the peak that gains about 3 bytes a record. On a quiet day, with a record or two to an entry, it gains 16 to 32.

## The index
It was 14 bytes a bet, of which 8 were a key that shares its first 3 or 4 with its neighbour. Leaves now hold the distance, and are expanded when they are read. That leaves 10.7.

**A volume holds no run of the index,** which the plan wanted. While the index is whole, a second copy of it would add 14 bytes, and the target would be out of reach. A run also has a replica's salt and the ledger's state, in a format
that has changed three times, and needs a checkpoint at each boundary. A volume has its own table instead: the top bits of each request's and market's hash, above the block's number, sorted. That takes 3.9 bytes a record, and is
the same in every copy. Only `Prove` and the tests read it so far.

## Boundaries
| Option | |
| --- | --- |
| The owner appends an entry. Not built | A released disk has none, so all its history would be one volume. It also needs a new kind of entry, and a timer in every owner |
| **A rule on the committed entries** | Size, or a new day once there is 1 MiB. Replicas agree with no message, on old logs too. A volume stays open until the next day's first record |

**Volumes alone free nothing.** A segment goes only when every shard has left it, and a quiet shard's volume may stay open for months. With volumes of 4 GB, 30 million bets would end none.
Volumes of a few MB would mean 200,000 files a shard. So a node packs *pieces* as segments grow old, and joins them at the boundary. A piece under 256 KiB is written again with the next, which bounds their number.
Joining encodes everything again. Copying the blocks would save 0.6 µs a record, but replicas' volumes would then differ.

256 MiB, and not 4 GB, bounds the keys that a writer sorts in memory, and the copies that a mend holds.

## Freeing
| Option | |
| --- | --- |
| Move `Write.Base`. Not built | The witness trims by the leader's base, the index refuses runs below one, and the log would forget its epochs |
| **A second index in the log, `Packed`** | Raft sees no change. The log keeps every epoch, so a boot reads no volume, and a lost file is only a hole |

Only what the saved state knows to be committed is packed. That state is saved only with later entries, so a shard that went quiet would keep a segment for good. The disk now names such shards, and the node saves their state.

Repair was the hard part. It goes back to an earlier state of the log, whose segments may have been freed since, and at first that emptied the replica. Now it falls back on the volumes, cuts the replica to its committed entries if those go further,
and steps over freed segments when the newest manifest is lost. The test for that found two more ways to lose all history: a cut-back that did not try the spare footer, and a bridged segment that condemned the older ones.

## Pace
At first each step of 256 KiB was followed by 3 ms of rest. That is a burst of about a second for each segment, and every replica fills its segments at the same time. Now the pace follows the backlog, from 6 MiB a second up.
This is each second's p99.9, in ms, at 40,000 bets a second with volumes of 64 MiB. Each is one run, with every node and the load on three cores.

| | Seconds in which some node packed: median, worst | The others |
| --- | --- | --- |
| Bursts, 3+3+1 nodes | 348, 4,223 | 123, 840 |
| **Steady,** 3+3+1 nodes | 170, 1,883 | 122, 726 |
| **Steady,** 1+1+1 nodes | 66, 198 | 65, 170 |

So it still shows where the cores are short. It has not been timed on an idle machine.

## Backups
A part is now a sequence of pieces. A file for each shard's volume would have broken `cp *.part`, and a backup that runs every minute would have made a file a minute for each shard.
`--verify` read the whole backup again for each 67 million keys. It now sorts their hashes in a temporary file.

`heads` first named each shard's last entry. But a backup leaves out the elections after a shard's last records, so it would have fallen short of them.

## What it costs
The times are of an earlier build.

- Packing takes each replica about 0.5 µs a record for its piece, and 1.3 µs for its volume. It writes one file at a time, at 6 MiB a second, or faster if over 120 MiB or a lost copy wait.
- An old retry decodes one block, in about 9 µs from a piece, or 30 to 50 from a volume. A page costs 35 µs for each block that it touches.
- Memory holds 150 bytes for each file, 32 MiB of footers, and up to 16 bytes for each record being written. Up to 128 files stay open, beside those being read.

## How it was checked
- `homeward dev` with 3+3+1 nodes and 24 shards a home, and `load --rate 40000 --hot-rate 16667`. Bytes a bet, for each copy:

  | | Bets | Segments | Pieces and volumes | Index | All |
  | --- | --- | --- | --- | --- | --- |
  | `ccb1f64` | 6 million | 58.7 | | 14.1 | 72.8 |
  | With volumes | 18 million | 6.4 | 27.7 | 10.7 | 44.8 |

  That is 62%. 30 million bets were not run, for want of disk. By extrapolation they would take 70 and 43 bytes, which is 62% too. Once all is in volumes, with their keys, it would be about 65%.
  Other tests overloaded the second run for a part of its time, which made its entries larger.
- A crash, and a failure, at each operation on a file while a disk packs, and a crash at each while it mends (`store/volumes_test.go`).
- The simulator's volumes are of 3 to 16 KiB. Its referee takes packed entries only from the bytes of durable files. Of 1,000 seeds, 553 made a volume, 44 killed a node as it wrote one, and 14 mended one.
- With `--volume-bytes 65536 --scale 0.1`, the drills `region-wipe` and `cold-history` passed. `chaos` missed the limit of 10 s by 0.3 s, with the witness dead and 5 Mbit/s between the regions.
  Those two faults, played again, gave a p99.9 of 9.9 s with 475 files, and of 9.7 s with none.
- A cluster of `ccb1f64` with 3.6 million bets packed its disks under load, and its old history was then audited. In another run, four replicas' first volume had one SHA-256.
- A backup of 6.2 million records took 170 MiB and 9 s. `verify --heads` took 6 s.
- Eight planted bugs. Seeds catch six, by seed 137. A volume that does not read back needs its own test. So does a piece that is preferred to the volume which replaced it: it survived 600 seeds.

## What comes next must know
- **A store.** Upload files whose name ends in `.volume`. `volume.Open` takes any `io.ReaderAt`, and `Reader.On` reuses a footer. The directories lie just before the footer, about 1 MB for a full volume: fetch them once, and an entry is one read and a key one more.
  A failure wraps `ErrCorrupt` or is the reader's own. **`segment.Classify` takes any error with no errno for damage,** so a store's time-out must not go through `Shelf.explain`.
- Replicas' volumes are the same bytes only with the same zstd and the same `volume_bytes`. Identify one by its range and `End` hash, and never assume that two stores cut alike.
- A store lacks everything since a shard's last boundary: up to a day of a busy shard, and months of a quiet one. To restore from a store, upload pieces too, or state that time.
- `shelf.Open` makes a hole of any packed range with no file, and peers would refill it. A volume that was deleted on purpose needs a file in the chain that says so. The first scrub reads every local volume before the disk counts as verified.
- **A thin index** can use `Reader.Find`, which gives blocks and not links, and `ErrNoKeys` for a piece. Markets' rows and holdings are not in a volume, and must stay in the index or be computed from its records.
- A lost file is healed at 256 KiB for each question. Copying the file, as a rebuild does, would be far quicker.
- An entry that has rotted in every copy stops the packing of its shard, and so keeps every later segment, while the other shards' volumes go on growing.
- If the only segment with a replica's unpacked entries is lost, a repair empties the replica and sets its volumes aside. A rebuild could take them back.
- `--verify` keeps about 100 bytes for each market, which five years of them would not fit.

Decide again if old retries cost too much CPU: blocks of 4 KiB nearly halve that, for 1.2 bytes a record, with no change of format.
