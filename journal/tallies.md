# The newest record states the sum

2027-01-08. This stands. It replaces the rows of [capped markets](capped-markets.md).

- **Decision:** what is left of a bet, and an account's total on a capped market, are one mechanism: a *tally*. Each record that changes one states its new value, and is linked in the index under the tally's tag. Totals are also kept in a flat table in memory.
- **The number:** a capped bet cost its owner 7.7 µs, and 2.3 more in searches. It now costs 2.1, and no search.
- **Price:** about 5 bytes of log for a capped bet, and up to 512 MiB of a node's memory. A total that has left memory costs a read of the log, where it cost only one of the index.

## The problem
A release must know how much of its bet is left, however old the bet is, and whoever decided the earlier releases. There are as many such sums as bets, so memory cannot hold them.
Accounts' totals had the same problem, and their answer was slow: string maps, a row for each account at each checkpoint, and a search for each account that returned.

## Options
| Option | Built | Why not |
| --- | --- | --- |
| Rows in the index for bets too | No | It is what made capped bets slow, and a third of all bets would pay it |
| Add a bet's releases up from the log | No | A million releases of a penny would cost a million reads each |
| State what is left, and link each release under the bet's own tag | No | Each retry of the bet would first read its releases, and the filter could not say "never released" |
| **State what is left, under a tag of its own** | Yes | |

[The earlier page](capped-markets.md#options) had turned a total in each record down, because it needs a new format and old records lack it. Releases need a new format anyway.
Old bets were already linked under their account's tag, so a search goes back through them, adding, until it meets a record that states the total. No index is rebuilt.
A cluster of `ccb1f64` with 90,000 capped bets was upgraded in place. An account with three old bets was then held to its cap to the penny, before and after a release and a restart.

A search for a key stops at its first find, and so may pass over a damaged run. A tally's must not, or an older release would speak for a newer. So it collects every link, and any failure refuses the call.

## The records
- **A release or a payout states the escrow that it leaves.** A follower applies it to a closed market that has left memory, and may not read the disk. A difference would not do: two values of such a market can overlap, and it would count twice.
  It is defined as the escrow that the account draws on, so funded accounts can have their own. What else they need can take further flags among the extras.
- **An amendment is a change,** and shares the keys of changes of status. Its record says what was asked for. Removals add up, so that two traders who each withdraw a horse cannot put the other's back.
- **Voiding is a flag on a release.** Refusing every release with the cause "void" after a payout would forbid voiding one late bet. A check in the client would lose a race.
  The rule works both ways, or a payout in the middle of a voiding would leave the market half voided for ever.
- **On a full disk all four are undecided.** The reserve is for suspensions and resolves, and there can be as many releases as bets.

## The table of totals
`go test ./internal/core/shard -run - -bench Bets/one_capped -benchtime 2000000x`, alternately, on two cores of a busy machine. Each row adds to the one before.

| | Owner's loop, µs | Its searches | Follower | Allocations |
| --- | --- | --- | --- | --- |
| `ccb1f64`, three runs | 6.9 to 7.6 | 2.0 to 2.2 | 2.7 to 2.9 | 15 |
| Tallies, and a Go map from hash to total and name, three runs | 2.7 to 3.2 | 0.02 | 1.6 to 1.9 | 1, which is the benchmark's |
| **A table of our own, prefetched for 32 bets at a time,** two runs | 1.9 and 2.2 | 0.02 | 1.0 and 1.2 | 1 |

The map's time was nearly all cache misses, and a map cannot be prefetched. The table compares the account after its hash. It is split in 256 parts that grow one by one, so no turn moves millions of cells.

**A wrong guess** was that one search for each account would do after a restart. With 170,000 bets a second from 3 million accounts, North was killed and started again.
Once the shard came home it decided 80,000 a second, and p99 passed 10 s. Now each replica reads its log backwards after a boot, until the tables of its large markets are whole (`recount.go`).
The worst second of the homecoming then had a p99 of 176 ms. That is one run of each, on 16 cores of a busy machine.

## A plain bet
The new fields made records and requests about a third larger. In the same benchmark with no cap, that raised the garbage from 430 to 470 bytes a bet. Using a draft's chunks again took it to 385.
An owner also encodes and hashes a key once fewer, one-byte varints have a fast path, and the index's writer sizes its buffer first. The gain in time of each was below the noise.
A fifth of the time on many markets is cache misses that are overlapped already, and we found no way to make them fewer.

## Against the release
`7d9f8209` and `ccb1f64` in turn, three runs each, on an idle machine with 32 cores. The three kinds of experiment ran side by side, on cores of their own.
The later commit has other changes too, such as [credits](credits.md), so only the benchmark's rows are mostly the ledger's.

| | `ccb1f64` | `7d9f8209` |
| --- | --- | --- |
| 170,000 bets a second on one capped market for 25 s: decided within 30 s, of 4.25 million | 2.2, 2.5 and 2.5 million | All |
| Their p99.9 | Over 26 s in the last second | 152, 139 and 175 ms |
| [An owner that is stopped](bugs/capped-market-on-a-starved-owner.md) for 20 ms of every 24: p99 | 1.3, 1.5 and 1.6 s | 121, 146 and 122 ms |
| The owner's loop, one capped market, µs a bet | 8.1, 7.6 and 7.7 | 2.0, 2.1 and 2.1 |
| One market with no cap | 1.34, 1.23 and 1.28 | 1.09, 1.26 and 1.18 |
| Many markets with no cap | 1.43, 1.59 and 1.32 | **1.75, 1.62 and 1.75** |

So a plain bet on many markets became dearer. A market's book had grown by a cache line, and past the size at which Go gives it a header. It was then packed into its old number of lines.
On a busy machine, the medians of five alternated runs were 1.52 µs for `ccb1f64`, 1.74 before the packing and 1.66 after it. We put the rest down to larger requests and records, and did not prove that.

A million payouts from a market that had had a million bets, and had closed 10 s before, took 8.2 s beside 60,000 bets a second. That is one run through the SDK, on 16 busy cores.

## Checks
The ledger's model, the index's three replicas and the simulator's ordinary seeds all draw the new requests. Of ten bugs planted for them, seeds catch nine, the slowest at seed 109.
The other needs a release to come and leave memory while a search runs. It survived 1,500 seeds, and at first its own test too, in which a missing total hid it.

## Decide again if
One capped market has over 6 million accounts. Its table then starts again, and accounts that return cost a search each.
Or if most cancels are of bets that have left the log's tail, on one shard: a search reads a whole entry for each.
