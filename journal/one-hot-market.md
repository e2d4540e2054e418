# One hot market: a bet's cost was waiting for memory

## The problem
A market has one owner, and one goroutine decides its bets. At 250,000 a second that goroutine has 4 µs for each, and it
used about that. It held some 100 ms for 55 s, and fell behind as the index grew.

`perf` on the owner of `homeward drill peak --copies 1 --rate 250000 --hot-rate 250000 --markets 2` found the loop busy 96%
of the time. Over half of its samples were in Go's maps and the index's tables, and few in deciding anything. Keys are random,
so each table that a bet met was a cache miss, and it met a dozen, one after the other. Maps keyed by a hash,
`LockOSThread` and `GOGC=400` had been tried, and gave nothing: none of them removes a miss.

## What changed
- **Keys go in groups of 32.** `Submit` gathers writes. For a group, each table is first touched in a loop so short that the
  processor waits for many lines at once. The lookups that follow are the same as before, one key at a time. So the groups
  can cost speed if they are wrong, but never an answer.
- **Nothing is deleted by key.** Waiting calls and records in flight leave in the order in which they came. `keyed.Queue`
  chains its items from the newest to the oldest, and a chain ends at the first that has left.
- **A market is one `book`,** found once for a record and changed in place. It holds the draft's view beside the applied one.
  Before, an owner looked a market up in a map five or six times for each bet.
- **The index chains new links only when a lookup needs them,** in one tight loop. A replica that only applies never does.

## Measured
`go test ./internal/core/shard -run '^$' -bench Bets -benchtime Nx` drives three real replicas with real indexes, and times the owner
and the follower apart. Half the bets enter at each. The figures are µs for each bet of the cluster, from single runs on a
32-core AMD EPYC VM with a load average of 20 to 45. Runs of one build differed by up to a quarter.

| | Bets | Owner, before | after | Follower, before | after |
| --- | --- | --- | --- | --- | --- |
| One market | 5 million | 2.36 | 1.05 | 1.26 | 0.59 |
| One market | 30 million | 2.79 | 1.46 | 1.48 | 0.83 |
| 64,000 markets in 16 shards | 5 million | 4.25 | 1.75 | 1.96 | 0.95 |

In the drill above the owner's loop went from 96% busy to 31%, at `df15dac`. Over 11 s, p99.9 went from 3,375 ms to 92, and the
CPU seconds for a million bets from 18.7 to 11.3.

These are audited drills with `--copies 1` on a quiet machine of the same kind. Changes to the API landed between the two
commits too, so not all of the difference is the ledger's.

| Drill | Commit | p50 | p99 | p99.9 | CPU s a million |
| --- | --- | --- | --- | --- | --- |
| 500,000/s on 200,000 markets, 15 s, twice | `00c85e1` | 69, 69 | 86, 84 | 93, 90 | 15.5, 14.7 |
| The same | `cea6434` | 68, 68 | 82, 82 | 89, 88 | 13.0, 12.7 |
| 250,000/s on one market, 120 s | `cea6434` | 71 | 110 | **548** | 12.3 |
| The same | `04b9267` | 71 | 91 | **413** | 11.5 |

**The market no longer falls behind, but both long runs missed the aim of 400 ms.** A thousandth of such a run is an eighth of
a second of bets, so one hiccup decides it.

- In the second run, the first two seconds had a p99.9 of 697 and 677 ms, and each of the other 118 was under 130. No turn of a
  loop took over 64 ms, and no sync over 32. It was the first load on a VM that had just booted, and goes from nothing to the
  full rate at once. We suspect [memory that is touched for the first time](batching.md), and have not shown it. On a VM that had
  been up for hours, three starts had a first second of 99, 85 and 122 ms.
- Of the first run we kept only every twelfth second, and those were all under 95 ms. Its slowest bet took 1.5 s, and the witness
  stood in for 0.08% of the answers, so South was late at some point. We do not know when, or why.

## Wrong guesses, and what was left alone
- **That a book's first cache line would bring the rest.** Finding and changing books, and finding calls, took 11.5 s of a profile
  of 10 million bets. Touching every line of each chain's first item made that 10.7 s, and every line of the item sought 9.5 s.
- **That a short cut for one-byte varints would help.** Decoding took 2.2 s against 2.1 s.
- **That huge pages would.** With `MADV_HUGEPAGE` on 3 GB of heap the owner took 1.7 to 2.2 µs, against 2.0 to 2.2 µs.
- **That the index's largest merge made that hiccup.** Over 20 million keys the slowest 64 in a row took 3 ms. Deleting 600 MB
  of files at once, on a file system that discards, held another file's syncs up for 8 and 17 ms. Truncating them in steps was worse: 27 and 32.
- **That the filters had to become one.** With their misses overlapped, the owner meets its aim of 2 µs at 30 million keys. One
  filter for a shard would have to be rebuilt from every run as it grew, and at every boot. It was not built.
- **That the owner should not decode its own batches.** That is 0.1 µs a bet, and it is how the owner checks what it wrote.

A `keyed.Queue` grows by doubling, all at once, where a map grows in pieces. A book takes 224 bytes, so a shard that passes 32,768
markets copies 7 MB in one turn. That suits queues that are bounded, and markets. It would not suit the next section's table.

## A market that caps liability is still slow
Overtaken by [capped markets](capped-markets.md), which moved the totals to the disk.

With `maxLiability`, a market keeps each account's total until it closes, in a map: 110 to 170 bytes an account on each full
replica. Every merge of the index folds those totals again. Here are 6 million bets from 3 million accounts, on one market:

| | Owner | Follower | CPU of the whole benchmark |
| --- | --- | --- | --- |
| Totals looked up again for each checkpoint and fold | 6.3 µs | 3.2 µs | 118 s |
| Totals encoded as they change | 4.8 µs | 2.0 µs | 74 s |

By those figures such a market can take the peak's 25,000 bets a second several times over, but not 250,000.

We found no cheap bound on that memory. A record does not carry its account's total, so a total that was dropped could only
be found by reading all that account's bets. Refusing new accounts would turn away valid bets. The cure is a new batch
format that carries the total, and a link in the index from each account to its newest bet.
