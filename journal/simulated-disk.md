# Real storage on a simulated disk

2027-01-04

- **Decision.** Storage reaches the world through a file system, a task runner and a random source that it is given. The simulator passes its own, and runs the real store on one goroutine.
- **The number.** On the simulated disk a store opens in 30 to 60 µs, an append takes about 14 µs, and a checker's look at the durable bytes adds about 3 µs.
- **The price.** Background work is written as steps with their state in a struct, and the simulator sees no interleaving inside a task. Real goroutines under the race detector still have to cover that.

## The problem
The simulator's disk was a list of entries in memory, which could not tear a write, fail a read or fill up. The review of `0ee9350`
planted 20 bugs, and 11 passed the tests. One of them reported a write as synced before the disk had synced it. The real store had five
goroutines, timers and global randomness, so no seed could replay it. Pebble was linked only for its file interface.

## The options
Only the one that was chosen was built, so the others have no figures.

- **Keep Pebble's `MemFS`.** It draws its random numbers in map order, so a seed does not replay a crash. It has no bad sectors or capacity, and a failed sync there loses nothing.
- **Run the goroutines under `testing/synctest`.** That fakes the clock, but leaves their order to the scheduler, and `homeward sim` is not a test.
- **Tasks on a runner.** Each worker's loop became a `background.Job`, whose step runs to its end and schedules the next. The scrubber needs no clock: it schedules its next step
  before it reads, so the time spent reading counts towards its pace.

## What the disk models
[memfs](../internal/storage/files/memfs/doc.go) tears at 512 bytes, keeps any subset of unsynced directory operations, and drops dirty pages at a failed sync, as Linux does.
A test makes random calls on it and on the real file system, and compares the results. It does not model a torn sector, or an earlier unsynced version of a sector that was written twice.

[diskview](../internal/lab/diskview) reads the durable bytes with the log's own parser. So it sees a missing sync, but a bug that the writer and the parser share would pass it.
The store's tests against a plain model cover that, and so do the [disks of `0ee9350`](../test/e2e/upgrade_test.go).

## Measured
All on a 32-core machine that was busy with other work.

| `go test ./internal/lab/diskview -run '^$' -bench .` | |
| --- | ---: |
| Open and close an empty store | 28 to 59 µs |
| The same with 30 segments | 236 to 255 µs |
| Append one entry, with its share of rolling and scrubbing | 10 to 14 µs |
| The same, and look at the disk after each | 17 µs |

The write path was timed alternately, seven runs each, with `BenchmarkWrite/7x4MBps` on tmpfs, so that no disk hid the difference. These are medians.

| | p50 | p99 | Cores a node |
| --- | ---: | ---: | ---: |
| One goroutine that waits on a condition (before) | 50 µs | 186 µs | 0.094 |
| A job: a new goroutine after each idle spell | 52 µs | 183 µs | 0.094 |
| A job on a pool of parked goroutines | 51 µs | 191 µs | 0.095 |

An earlier set of five runs had the job 6 µs slower at the median, and worse at p99.9 each time. We guessed that new goroutines paid for growing their stacks,
and tried the pool. It gained nothing, and the gap did not repeat. Allocations are unchanged.

## What it found
- **A node that could never start again.** A crash leaves a segment unsealed, and a sector goes bad in its preallocated zeros. Open then wrote the footer over part of that sector,
  which fails with EIO, at every start. It turned up in a run of 600 seeds with crashes and rot. No earlier test combined a crash during a roll with a bad sector.
- **A test that passed by luck.** Twelve bugs were planted in the store to see whether the ported tests were as strict as before. A summary written before its table was synced got through once, although the old
  test had caught it: that test reaches the one step that matters in only a few of its trials. A new one cuts the power at every step. Nothing had ever checked that the mark file is
  written before Close, and now a test does. A third survivor removed a sync of a directory that is synced anyway.
