# Accounts' liabilities live in the index

2027-01-05. [Tallies](tallies.md) have replaced this. It overtook the last section of [one hot market](one-hot-market.md).

- **Decision:** a market with `maxLiability` keeps each account's total in the index. Memory has the accounts of the last two checkpoints, and a cache of 262,144 older totals for the whole node. No bet is refused for it.
- **The number:** 4 million new accounts on one capped market grew a node by 1,160 MiB (the review's figure). They now grow it by 246 MiB (201 without the cache).
- **Price:** an account that returns after it has left the cache costs its owner a read of the index, and a capped bet costs the owner's loop about 4.4 µs where it cost 3.3 (measured before the cache).

## The problem
A total stayed in a map on every full replica until its market closed, and each merge of the index loaded all of them again. Any token that may bet can
invent accounts. Honest use gets there too: an exchange that caps every market makes a new pair of market and account with most of its 60,000 bets a second.

## Options
| Option | Built | Why not |
| --- | --- | --- |
| Reject new accounts beyond a bound for each market | No | Many capped markets multiply the bound |
| Refuse them beyond a bound for each shard or node | No | One token fills it, and then shuts honest bettors out of every capped market. A bound that fits a final's 3 million accounts into any of 48 shards is no bound |
| The total in each record, and a link to the account's newest bet | No | A new format for the log, which lasts for ever, and old records would still lack it |
| Only links, and add the account's bets up from the log | No | A market maker with a million bets would cost seconds after each change of owner |
| **Rows in the index that say what an account gained** | Yes | |

A row holds a gain and not a total, so a follower applies a bet without reading anything, and a damaged run can be made again from its own span of the log.
The market's Bloom filter has a tag for each account, so a new account needs no read.

## Figures
`go test ./internal/core/shard -run - -bench Bets/one_capped -benchtime 3000000x`: one market, accounts drawn from 3 million, an owner and a follower in one process.
Three runs of each, alternately, on a quiet machine. The median is first.

| | Owner's loop, µs | Its jobs, µs | Follower, µs | Peak memory, MiB |
| --- | --- | --- | --- | --- |
| A map | 3.3 (2.7 to 3.4) | 0 | 1.5 (1.3 to 1.7) | 1,780 |
| Rows | 4.4 (4.2 to 5.0) | 3.1 (3.0 to 3.5) | 1.2 (1.2 to 1.3) | 580 |

A market with no cap is as before, at 0.9 to 1.1 µs. The benchmark keeps both logs in memory, and its index was in the page cache.

Worked out, and not measured: a shard keeps at most two checkpoints' accounts, which is about 10,000 and 1.5 MB, or eight times that while its index
is behind. A pair of market and account adds about 5 bytes to the filter until the market closes, and about 60 bytes of disk for ever.

## What went wrong
- A shard first kept 26,000 accounts. That is little for one shard, but 4 million accounts on 5,000 capped markets of 24 shards then grew a node by 497 MiB, where the same
  bets with no cap grow it by 347. With 10,000 it is 381. (One run each, on a busy machine. The table above is from before this change.)
- That change made runs smaller, and a test of damage failed: one bad page left 598 keys undecided, more than a page holds. A search gave up at the bad page even if an
  older, sound run had its key. It now goes on, and fails only if it finds nothing.
- The first version filed one link for each account and checkpoint. A rebuilt run has its checkpoints elsewhere, so it differed from the run that it
  replaced, and the test of rot said so. There is now one for each entry.
- Of five bugs planted in the new code, the comparison with the model missed two: a search that outlives two checkpoints, and a filter that could not be loaded. Each now has a test.
- The benchmark had not run since reads became jobs: it never carried one out.

## A hot capped market on a starved owner
With every market capped, the peak, 200,000 accounts and a region's loss, the audit passed. But on a badly overloaded machine two runs of three fell behind for good once North
returned, to a p99 of 4 and of 16 s in their worst second. One run with no caps did not. To isolate it, 25,000 bets a second from 100,000 accounts went to one market, whose owner was stopped for 20 ms of every 28:

| | p99, s |
| --- | --- |
| No cap | 0.17 |
| `26e6541`, with its map | 0.86 |
| Rows, three runs | 2.6 to 4.3 |
| Rows, with 128 keys to a read in place of 32, two runs | 3.6 and 5.1 |
| Rows, refusing bets once the queue for the disk is 100 ms old, two runs | 12 and 13 |

So this is worse than the map was. A replica has at most 512 keys being read, and gets them back once a turn, which with turns of 30 ms is 17,000 a second. That fits, but
widening it did not clearly help: the starved node then gave its shards up, and got them back. Neither change was kept. The machine was busy, so take these as hints.

A review looked again, with the owner stopped in the same way for 16 s, and found the cause in CPU, not in the bound. On a real node, with nine bets in ten needing their account's rows,
the searches took 10 µs a bet and not 3, since one may read a leaf of every run. With no cap p99 was 0.2 to 0.9 s. With 128 keys to a read it was 25 and 39 s, against 19 and 20 beside it.

It did find waste, which is gone. A total was read before the bet met the rule for load, so reads were spent on bets that were then refused, and again on each retry. And `GetBet`, which any token may call,
shared the queue of those reads and could fill it. In four runs side by side, p99 was 18.4, 8.7, 15.6 and 19.8 s before, and 15.8, 6.9, 16.0 and 17.0 after. That is no cure.

### The cache of totals
A total that leaves the two generations now goes into a cache (`core/ledger/totals.go`). It cannot go stale there: applying a bet, whoever decided it, first moves its
account back into the recent generation. It holds only applied bets and is never saved, so a truncation, a restart or a repair has nothing to undo.

The budget is the node's. An equal part for each of 48 shards would be too small for one hot market, and a counter shared by replicas that run side by side would not be deterministic.
So at each tick the largest cache sheds its older half until all fit (`core/node/totals.go`). A lone hot shard is sure of 131,072 accounts.

The same experiment, with the owner stopped for 16 s. Each run with a cache ran beside one without, on a busy machine:

| | p99, s | Beside it, with no cache | The starved node's CPU, s | With no cache |
| --- | --- | --- | --- | --- |
| Only an owner works out totals | 0.37, 15 and 11 | 5.6, 17 and 17 | 10 to 13 | 14 to 20 |
| **Followers do too, where memory can tell** | 3.5, 0.61 and 0.56 | 11, 13 and 14 | 12 | 16 to 20 |
| No cap | 0.11, 0.58 and 0.14 | | 6 to 9 | |

In the first row's two bad runs the shard changed owner, and so came to a cold cache. Hence the second row, which was kept. Its cost to a follower was not measured.

[Left open](bugs/capped-market-on-a-starved-owner.md): a capped bet costs more than one with no cap, and the starved node lost its shard in all three runs of the second row, against one of the three beside them. Why was not found.
A market with more returning accounts than the cache holds is as slow as before, and so is the first bet of each account after a restart.

In 40 seeds the simulator, whose budget is four totals, had 2,968 hits, 64 searches for a total and 66 sheddings by a node.

## Upgrading
A run of the older format is kept unless its state lists totals. From the first that does, that shard replays its log, once.

## Decide again if
Capped markets are common and the index outgrows the page cache. Returning accounts then wait for the disk, 16 reads at a time on a node, and a larger cache of totals would pay.
