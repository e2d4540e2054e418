# The feed, and backups made from it

The feed's shape and its figures stand, but a reader that has caught up is now [pushed its records](a-pushed-feed.md). What a cursor names, and what a restore writes, gave way to [cursors on the chain](cursors-on-the-chain.md).

## The problem

Other systems need every record once, at 60,000 a second, through a failover. `ReadMarket` could give them that only by
polling 200,000 markets, and each page holds up the loop that answers bets. A backup needs the same records, and a
statement of how far it reaches.

## One idea for both

Released entries are the same on every replica, and are never written again. So a cursor is a point in each shard's log, and
the cluster keeps nothing for its readers. Each replica's status already came out ten times a second. It now names a
**horizon**, and other goroutines read up to there straight from the disk. The loop does nothing else for the feed. The price
is up to 100 ms of waiting for a status, and as much again for the next poll.

- **A point has an epoch.** An index alone would let a reader skip silently over entries that `recover` had replaced. A
  replica that is in an older epoch than the cursor cannot tell whether it is behind or was itself given up, so it says
  neither, and the reader goes elsewhere. The owner can tell, and is asked, since [a later recovery may have lower epochs](bugs/recoveries-share-an-epoch.md).
- **Any node serves all of it,** by fetching from its neighbours. A stream for each shard would have saved that hop, and left
  every stock client to track 48 of them.
- **The end is an owner read.** Each owner confirms its lease, and its next horizon is the end. Taking the horizon that it
  had already published looks the same, and is up to 100 ms short: with that planted, the test failed on its first bet.
- **A restore writes only the batches.** Grants, vouches and members stay behind, so the new cluster may have other nodes.
  It then starts as after a total power cut, which needed no new rule. Its first entry is a note of the backup, so `status`
  can show that even after every disk has been replaced.

We did not build a copy of the segment files. A node keeps only some shards, its files hold unreleased entries, and they are
bound to it and its cluster.

All figures are from `homeward dev` and `homeward load` on 20 cores of one VM, whose other cores and disk were busy. Times are
in milliseconds unless marked.

## What following costs the peak

18 s at 60,000 bets a second, on a fresh cluster each time, with `export --follow --postgres` on the same cores. The first pair
had the index by account, and ran in this order; the second did not, and ran in the other.

| | p50 | p99 | p99.9 | Nodes' CPU | Exporter's CPU | Age of the newest row |
| --- | --- | --- | --- | --- | --- | --- |
| Alone | 42.7 | 51.9 | 70.3 | 153 s | | |
| Exporting | 43.1 | 52.9 | 69.4 | 153 s | 8.0 s | 0.27 to 0.32 s |
| Alone | 40.5 | 55.2 | 98.8 | 143 s | | |
| Exporting | 41.9 | 49.2 | 63.9 | 152 s | 8.8 s | 0.15 to 0.27 s |

The tail's cost is lost in the noise. The nodes' CPU rose by nothing in one pair and by 6% in the other, and two pairs cannot
say more. Both times the trial balance was zero, over 1.29 million rows.

## Readers of old history

A node reads for one fetch at a time, and then rests three times as long. We thought that enough, and it was not: the reading
is cheap, and turning batches into messages is not. Four exports of old history through one node, during 8 s of the peak, twice
each, with the exporters on cores of their own:

| | Records read | p99 alone | p99 with readers | p99.9 alone | p99.9 with readers |
| --- | --- | --- | --- | --- | --- |
| Rests only (`c79da5a`) | 10.0, 10.6 million | 47.3, 53.0 | 68.0, 74.3 | 56.5, 70.1 | 87.7, 93.3 |
| And 400,000 records a second for a node | 3.6, 3.6 million | 53.7, 52.8 | 58.1, 62.6 | 62.7, 65.9 | 67.6, 75.1 |

We kept the bound. It still costs 4 to 10 ms while it is in full use. Backups decode nothing on the node, and are not under it.

## PostgreSQL's indexes

Catching up on more than five million records, into PostgreSQL 15:

| Indexes | Settings | Records a second |
| --- | --- | --- |
| The key, and by account (`c79da5a`) | Default | 71,000 (4.08 million in 57.6 s) |
| The same | 2 GB of buffers, 8 GB of WAL | 67,000 (3.76 million in 56.0 s) |
| The key alone | Default | 149,000 (5.29 million in 35.5 s) |

We guessed that the buffers were the limit, and were wrong. At 71,000 a second, a minute's outage at the peak would take more
than five to make up, so the index by account is left to the operator. Tables far larger than memory were not measured.

A trial balance over two postings made from one row is zero whatever happens to the row. So the escrow's side is a table of
its own, and the test deletes, changes and doubles rows to see that it notices.

## A backup at the peak

25 s at 60,000 bets a second, with p99.9 at 75.1, and two backups during it.

| Step | Size | Time |
| --- | --- | --- |
| The first backup | 55.7 MiB | 1.4 s |
| The second | 17.5 MiB more | 0.6 s |
| `backup --verify` | 1,423,311 records | 1.1 s |
| `restore`, from three nodes a region to two | Four copies | 3.2 s |
| From starting the nodes until every shard took bets | | 1.1 s |

`homeward audit --partial` then found all 1,197,922 bets that had been answered before the backup's stated time in both regions
of the new cluster, each with its original record. Given the whole history, with the 303,769 later bets, it failed, as it should.
