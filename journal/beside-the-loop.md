# Beside the loop

2027-01-10. It stands, and gains little.

- **Decision:** four small changes to folds, searches and packing. No format, message or timing changed: 24 seeds kept their hashes, and three real volumes were written again byte for byte.
- **The number:** a fold of checkpoints takes 78 ms where it took 130, and a leaf of links 1.2 µs where it took 2.9. In a drill's profiles that is **about 2 µs of a funded bet's 172,** which is less than the drill's totals can show.
- **Price:** 36 more lines in the fold.

## How it was measured
A drill of ten seconds packs no volume, and most of its folds are left over from opening the accounts. So we gave two shards a minute of about the day's load for each, on four cores:

    homeward drill one-burst --seed 5 --funded --accounts 16000000 --scale 0.1 --shards 1 --nodes 1 --copies 1 --witnesses 1 \
      --volume-bytes 48MiB --duration 60s --fault-at 59900ms --outage 50ms --profiles DIR

That is 600,000 bets and 180,000 old keys. The figures are CPU seconds in the profiles of both full nodes, from one run each, while the host stole up to 12%. Other changes to the loop lie between the first two columns.
The second run was judged by the first one's audit, which did not yet know that a doomed bet has no debit, and failed on that rule alone. The others passed.

| | Before | After | After, with 4 s of garbage |
| --- | ---: | ---: | ---: |
| All | 127.9 | 127.1 | 126.0 |
| Packing pieces and volumes, with the opening's entries | 13.3 | 15.7 | 16.5 |
| Searches and pages | 9.7 | 9.6 | 8.9 |
| … walking leaves | 1.35 | 0.58 | Under 0.8 |
| Folding states | 2.5 | 2.0 | 2.0 |
| The collector's marking, assists and barriers | 4.2 | 3.9 | 2.1 |
| The largest node, MB | 575 | 570 | 598 |

**Packing is the largest part, and folding is small.** We did not find why packing took longer in the later runs. Its benchmark is no slower.

## What each change gains
These are Go benchmarks, alternated three times or more.

| Change | Before | After |
| --- | --- | --- |
| A checkpoint's accounts are read into memory that is used again, and prefetched as they are put in order: `BenchmarkFoldFunds` | 127 to 132 ms, and 33 MB | 98 to 107, and 17 MB |
| Its disorder is seen in its first 16 accounts | 98 to 107 ms | 75 to 84, and 15 MB |
| A leaf is indexed, and not sliced, at each link: a search of 370 links | 2.9 to 3.0 µs | 1.2 to 1.4 |
| … a merge of them | 5.2 to 5.6 µs | 4.2 to 4.6 |
| No loop chooses between two iterators: allocations in a search, with its log in memory | 16 | 9 |
| Volumes leave a varint's length to `wire.Reader`: writing a piece | 5.7 to 6.4 ns a byte | 5.3 to 6.0 |

A merge met a list's disorder only when it reached the hash of that list's first account, and then began again, for each of four lists.
And Go masks the pointer of each slice that it makes, which lay on the path from one link's length to the next.

## Why so much is folded and packed
An account's value is folded once for each tier, and merged twice there, since the format needs the size first. That is 30 to 35 ms for `BenchmarkFoldFunds`, or about 0.1 µs an account for each tier above the first.
The cost follows the accounts that **changed,** and not those that exist. But opening 16 million changes them all twice, and their merges and volumes are put off while a node is strained. So they fall into the day's first calm.

Each byte of a real funded log costs about 42 ns to pack, or 13 µs a bet on two copies:

| Step | ns a byte |
| --- | ---: |
| Writing a piece; proving it | 4.8; 3.5 |
| Reading it back, by estimate | 2.8 |
| Writing the volume; proving it | 20; 11 |

zstd is 45% of the last row, mostly in building tables for 18 small columns a block. To change that would change the bytes, and replicas of two builds would no longer make the same volumes.

## What failed, or was left out
None of the code is kept.

| Tried | Result |
| --- | --- |
| Varints decoded from one word, without a loop | No gain in packing or proving |
| Tails dealt into their columns a word at a time | None. Proving a piece was perhaps slower |
| A hash set, and not a sort, for a block's distinct keys | Within the noise |
| Decoding only records' keys for a volume's table | About 8% of a volume, or 1 µs a bet. But the format says that a batch which cannot be decoded leaves no table |
| **Collecting every 4 s, and not every 2** | 17 collections in 50 s against 28, and 3 µs a bet, for 28 MB. The ceilings stay, but the manual says 2 s, and every figure of memory would have to be taken again |

These were not built:

- **Pieces with no columns** would save about 8 of the 42 ns, and take 31% more disk.
- **Stopping at the wanted link** would halve a leaf's walk again. A lookup would then no longer notice a page that was written badly.
- **Hashing once in a proof,** and not twice, would save 3%. The proof would have to know which hashes were computed and which were stored.
- **The API.** Its largest part is one read and one write for each single call. The other functions that we looked at are each under 1% of the CPU. [What was tried](single-calls-and-old-keys.md).
- **Frames' payloads** are 8% of the garbage, and 0.3% of the CPU to allocate. Entries and strings point into them, so nobody knows when they are free.

Decide again on the collector when the figures of memory are next taken, and on zstd when volumes next change their format.
