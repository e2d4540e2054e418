# The key index: Pebble, or runs made for keys that are added once

This page chose the runs. Their filters and their layout have changed since: see [memory and history](memory-and-history.md).

## The problem
A key is kept for ever. So before a new bet is decided, its shard must prove that the key is absent from all of history,
and every full replica must then add it. The aim for a whole cluster is 12 CPU µs a bet and 150 bytes of disk a copy. Request ids are
random, so there is no locality to lean on. A key that is silently missed is a bet placed twice.

## What both designs share
The log holds the only copy of a record. The index maps a seeded hash of the key to a **link**: the entry that holds the
record, and the entry that holds the same market's record before it. The ledger checks each link against the record, so a
collision costs a read and nothing else.

That second entry number is what serves reads by position. Only every sixteenth position is indexed, and a read walks back
from there. Indexing every position would have doubled the inserts of every bet, to speed up pages that few ask for. The
price is that a page costs a lookup and a read of the log for each entry that it spans.

Markets are saved with the links, as changes since the last checkpoint, so a crash leaves one consistent earlier state.

## The two designs
Only the runs remain. Commit `4aeb1e2` is the last that has both, as `internal/storage/index` (Pebble) and `index2` (runs).

- **Pebble.** One database a node: 16-bit Bloom filters, 64 MB memtables, a 512 MB cache, no compression and no sync. Each
  checkpoint is one sorted batch, committed in the background.
- **Runs.** For each shard, a hash table in memory, written at each checkpoint as an immutable sorted file. Each file's filter
  stays in memory. Four runs of one tier merge into one of the next, in paced writes of 256 KB.

## Measured
`go test -run '^$' -bench Index -benchtime 20000000x` in each package: one shard, 20 million random keys, a miss and an insert
for each. The machine is a 32-core AMD EPYC VM, and the files were in the page cache.

| | Pebble | Runs |
| --- | --- | --- |
| Time a key on the shard's goroutine | 10.2 µs | 0.60 µs |
| CPU a key, background included | 18.1 µs | 0.96 µs |
| Slowest 64 keys in a row | 17 ms | 6.6 ms |
| Finding one of the oldest keys | 29 µs | 3.0 µs |
| Disk kept a key | 18.9 B | 18.0 B |
| Written a key, merges included | 153 B | 71 B* |
| Largest resident memory | 325 MB | 143 MB* |
| Restoring the shard | 0.9 ms, after opening the database | 21 ms |
| A whole bet: `Find`, `Decide`, `Apply` (`-bench Bets`, 3 million over 4,000 markets) | 10.5 µs | 1.8 µs* |

Each figure is from one run, with other work keeping the load average between 30 and 90. Those marked * are from a quiet
machine, where the first three rows for runs were 0.57 µs, 0.97 µs and 11 ms. A record with a 32-character id took 71 bytes
of log, in batches of 64. The filter passed 177 of 200,000 absent keys.

## Wrong guesses
- **That setting Bloom filters gives Pebble Bloom filters.** `Get` skips those of the last level, which holds most keys. With
  `Get` a key took 14.2 µs, and 22.1 µs of CPU. The table uses an iterator with `UseL6Filters`.
- **That the processor would overlap the filters' cache misses by itself.** The probes have no branch on their data, yet took
  half of all CPU. Touching every filter's line in a short loop first cut a key from 0.81 to 0.54 µs, at 10 million keys.
- **That a table with ordered buckets sorts for free.** Following its chains took 18% of all CPU. A counting sort over the
  same items took the total from 1.31 to 1.23 µs.
- **That huge pages would help the filters.** 0.531 µs against 0.536. Dropped.
- **That the slowest moments were the merges' doing.** In a trace of 10 million keys the shard's goroutine waited 1.5 ms in
  all for the index's lock. With the garbage collector off, the worst pause fell from 11.6 to 3.6 ms.

## Choice
Runs. Pebble's index alone costs more than the whole budget for a bet. Runs also need no manifest or write-ahead log, and
damage costs a replay from the damaged run rather than from the beginning.

We had hoped for 0.5 µs of CPU a key, and have about 1. A replica that only applies does no lookups, which are over half of it.

Since then lookups are [warmed in groups](one-hot-market.md), and `-bench Bets` has moved to `internal/core/shard`.

## An index beside the wrong log
At first a replica checked only that its index was not ahead of its log. A review found the hole: put an index beside
another log that is at least as long, and it is trusted, misses that log's keys, and lets their retries be charged again.
Now each run carries a hash of the epoch and data of its last entry, which costs one read of the log for each run at boot.
Runs that are ahead, or that disagree, are dropped and rebuilt, and those before them are kept.

## On paper
A bet makes 17/16 links, so 19 bytes of disk and 2.2 of memory. 650 million bets come to 12.5 GB and 1.4 GB a copy, shared among
a region's nodes. A shard has about 1.5 runs for each fourfold growth, so a miss tries a dozen filters at that size. One probe
in a thousand reads a page in vain, on the shard's goroutine. That is 3 µs from the page cache. It has not been measured
from a cold disk.
