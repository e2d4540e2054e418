# Memory that does not grow with history, and a ledger that never waits for the disk

2027-01-04

- **Decision.** Each open market has its own Bloom filter, which leaves memory with it. Everything else is on disk behind two caches of 16 MiB, and is read by jobs that run beside the ledger.
- **The number.** With 300 million bets and 5 million closed markets, the largest node reached 647 MiB. With a tenth of that it reached 554 and 525.
- **Price.** A bet on a market that is still open costs about 4.5 bytes of memory, where every bet used to cost 2.2. A restart reads the index of every open market: 46 ns a bet.

## The problem
From the review of `0ee9350`: every bet left 2.2 bytes of filter and fences in memory, and every market ever named some 300 bytes. At a
mean of 2,000 bets a second that is 140 GB a copy in a year. A client could spend that memory at will, by betting on markets that do not exist.
And the loop that renews leases also read old keys and pages, so one cold page stopped unrelated markets.

## Where the filters go
A new bet must be proved absent from all of its market's history, without the disk. These options were compared on paper.

| Option | Why not, or why |
| --- | --- |
| Keep a filter for each run, in a cache, and skip the runs before a market's first record | A final that opened months ago needs every run since. Its keys are spread over all of each filter, so it pins them all, or each of its 25,000 bets a second reads a dozen pages |
| The same, with filters split into pages by market | 200,000 old open markets, times a dozen runs, times 4 KB, is everything again |
| Build each run's filter from the markets that are open when it is merged | Filters go stale as markets close, and the largest runs are never merged again. It needs a second kind of background work |
| **A filter for each market, and none for runs** | Chosen. Memory is exactly what open markets need, and closing a market frees it |

A Bloom filter cannot grow, so a market's is a series of layers. The total grows fourfold up to 200,000 keys and twofold after that, with 24 keys
to a cache line. An absent key passed a full layer 101 times in 500,000. Each layer knows which entries its keys are in, so a false positive searches only those.
The 4.5 bytes are worked out from these sizes, for the peak's mix of markets and 30 to 430 million open bets.

Filters are not stored. Runs are now sorted by market and then by key, so a restart rebuilds them in one pass that skips the closed markets' pages.
Fences became the inner pages of a B-tree, which is written a chunk at a time and read through one cache.

## Applying a record without reading
A follower can get a record for a market that it has evicted. To load the market first would hold up every other market in the shard. It need not:
the market is closed or was never created, so the record is either its creation, or changes only its position and time. The follower keeps a
*partial* market, saves it as such, and merges and searches fold it over the older row.

Such a record's link cannot name the entry of the record before it. So every record that leaves its market evictable is also indexed by position.

## An answer that arrives late
A search is true only as of the entry at which it was made. Two things can have changed by the time that it is concluded.

- **The key may have been applied.** The index keeps its last two tables in memory, and `Conclude` looks there. If two checkpoints have passed,
  and the market has changed, and its filter may hold the key, it asks for a new search.
- **The market may have been loaded, changed and evicted again.** The ledger remembers the newest entry of any market that it has evicted. If that is
  later than what the search could see, it asks for a new search.

A job holds no file, lock or snapshot until it runs, so one that is dropped leaks nothing.

## Measured
All on one 32-core VM that other work kept busy. Its load average is given with each figure.

`homeward drill cold-history --copies 1 --history N` places the history in waves of 100,000 markets, which it closes. Then it runs the peak
beside 2,000 retries of the first wave's bets and 20 of its pages a second. Every second it evicts all the nodes' files from the page cache.
The audit covers the peak and the first wave.

| Commit | Bets | Peak lasts | Load average | Largest node, MiB | During the peak | p50, ms | p99.9 | Retry, p99 | Page, p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before `1b1e8fc`, with jobs still run inline | 30 million | 30 s | 24 to 54 | 671 | 672 | 841 | 18,596 | 1,835 | 7,918 |
| `149e350` | 30 million | 30 s | 39 to 58 | 554 | 540 | 45.7 | 84.0 | 21 | 550 |
| `1137935` | 300 million | 60 s | 72 to 86 | 647 | 592 | 53.4 | 172.7 | 34 | 567 |
| `4aaacdd`, with raised priority during the peak | 30 million | 60 s | 131 to 184 | 525 | 501 | 56.7 | 159.0 | 50 | 555 |
| `4aaacdd`, the same, but plain `peak`: no history, retries or eviction | 0 | 60 s | 106 to 135 | 226 | | 49.2 | 132.6 | | |

No run broke a promise.

**Memory** at 300 million was 17% and 23% above the two runs at a tenth, against a goal of 25%. It rose until about 170 million bets, and then stayed
near 600 MiB. The margin is thin: a second run, at a load of 120 to 260, touched 658 MiB before we stopped it at 222 million for lack of disk. We have not
found which of the bounded parts make up the rise. Both sizes include what placing the history at full speed leaves behind, which is why plain `peak` is so much smaller.

**The goal of 80 ms for p99.9 was missed in every run.** Plain `peak` missed it too at a similar load, so these runs cannot say whether a quiet machine
meets it. `make bench` repeats the experiment as `cold-history`.

`go test -run '^$' -bench Ledger ./internal/storage/index`, against the same benchmark on the old index, side by side at a load of 20.
It has 4 million bets on open markets and 4 million on closed ones, in the page cache. One run each.

| | Before | Now |
| --- | ---: | ---: |
| A retry whose entry is in the log's tail, which needs no job | 1.1 µs | 1.0 µs |
| A recent retry just before the tail | 3.0 µs | 4.2 µs |
| An old retry on an open market | 3.8 µs | 6.5 µs |
| A retry on a closed market | 5.1 µs | 9.2 µs |
| A market that does not exist, which needs no job | 0.5 µs | 1.1 µs |
| A restart | 51 ms | 184 ms |

So 40,000 recent retries a second cost at most 0.17 of a core, most of it in jobs.

`-bench Bets -benchtime 10000000x` in `internal/core/shard`, with the same replica code around the old and the new ledger. The two ran at the
same time, so only the ratios mean anything.

| CPU, new over old | One market | 64,000 markets |
| --- | ---: | ---: |
| The first version | 1.16 | 1.21 |
| Prefetching in tight loops, and filters that grow fourfold | 1.03 | 1.10 |
| No second hash of a prefetched key, and a shorter sort | 0.99 | 1.07 to 1.13 |
| The first two layers inside the market's book | not run | 1.02 |

One bet on each of 4 million markets that do not exist grew a node by 153 MiB. A link now takes about 15 bytes of disk.

## Wrong guesses
- **That one filter would be quicker than a dozen.** It is reached through the market, and each step waits for the one before: table, book, layer, block.
  The old filters' addresses came straight from the hash.
- **That a market could lack only a few keys.** The first version refilled a filter only if it lacked up to 65,536. But a damaged page at boot leaves
  any market without its filter. Now a search builds the whole missing layer, whatever its size, and tries again later if it fails.
- **That a damaged run could be patched page by page,** as it was while its fences were in memory. A rebuild now replays the run's span into a
  scratch index. It is simpler, and needs room for twice the run.
- **That a rebuilt run says all that the old one did.** Its checkpoints fall elsewhere, so it could lack a row on which a partial market relied. Our
  rebuild tests missed that, and [the simulator](simulation.md) found it. A market that is created after its first record now always gets a row.
- **That a market's rows cover all its keys.** A live one's end at its creation, and trusting them [charged a retry twice](bugs/retry-charged-twice.md).

## How it is checked
`ledgertest.Scenario` drives two replicas against a naive model, with caches of a few markets and a checkpoint every few records. Jobs run and
conclude late and in random order, background work happens in the middle of calls, and replicas crash and change places. A read outside a job fails it.

We planted 35 bugs in the new code ourselves. The tests caught 30. Two of the rest change no answer. Two were leaks, which now have tests. The fifth
removed a guard against queueing an evicted market, and we changed the code so that it needs none.

## What is left
- A market that stays open keeps its own filter. At first that had no bound, and nor had the number of such markets. [Now both have](bugs/markets-without-bound.md).
- A false positive makes a new bet wait for the disk. On paper that is up to one bet in 400 on a market of millions.
- A late bet on a closed market whose filter has been evicted needs a search. A closed market is evicted at once if it is larger than its shard's part of the cache.
- A page reads one entry at a time. From a cold disk, 1,000 records that lie far apart take over half a second.
- The kernel reads ahead of our random reads. With `read_ahead_kb` at 8192, a cold entry of 8 to 40 KB fetched 35 to 244 KB.

## The cache's lock

Once lookups ran as jobs, a flood of bets on 4 million unknown markets held another market's bet up for 418 and 442 ms, and up to a fifth of the flood was refused. A profile showed the turn queuing
behind its own jobs for the lock of the page cache, which every hit took in order to move its page to the front. Hits now leave the order alone. In one run the slowest bet took 188 ms, and none was refused.
