# Funds: debit first, and marks in place of a filter of keys

2027-01-05. It stands.

- **Decision:** a funded bet is debited in its account's log, and then placed. Owners sweep what stays open. A key is debited or credited once because
  requests carry marks, and not because its statement's keys are remembered.
- **The number:** an account costs about 100 bytes, however long its statement, and a new debit needs no disk read.
- **Price:** two round trips, two records and a settlement for each bet. A bet waits out a failover of its market or of its account.

## The problem
A bettor also waits for a wallet, and a wallet that survives a region's loss is a second Homeward. We were given measurements of one on PostgreSQL: with a
synchronous standby, ten bets by one customer took 729 ms and there was no failover; with an asynchronous one, 1,000 was staked twice. We were also given
the outline that we built (debit, place, refund, credit, sweep) and a list of its traps. Each trap is now a script of the simulator.

The outline left one thing open. It asks that the account log each key "once for ever", and also that memory not grow with statements. A market
proves that a key is new with a Bloom filter, which leaves memory when the market closes. An account never closes.

## How an account knows that a key is new
Only the last of these was built. The others were ruled out by arithmetic or by a schedule on paper.

| Option | Why not |
| --- | --- |
| A filter for each account or shard | Two bytes a bet is 10 GB a day at the peak |
| Look each key up in the index | A page of each run for every bet. [Capped markets](capped-markets.md) pay that for some bets, and it is their weak point. With a long history the pages are cold |
| A filter for each market at each account's shard | Ten million filters, and nothing tells the account that a market has closed |
| Remember keys for some seconds, and refund a duplicate | The money is right, but a node that is paused for longer puts a second debit of one key on a statement. It also trusts a clock |
| Sequence numbers for each pair of shards | They serve credits, but not the client's key. After `recover --accept-loss` a number is used again, and a new payout would pass for credited |
| **Marks** | Built |

A debit closes only after its market has a record of the key. So a request for a debit says "the market had no record of this key up to this mark". The
account's shard keeps the open debits, the closed ones for a second, and for each other shard the newest mark that closed one which it has forgotten. A
request with a mark at least that new cannot be for a forgotten debit. An older one is refused as undecided, and its retry has a new mark. The second only
decides how seldom that happens: no answer depends on a clock.

A credit has its payout's mark. One owner sends them in order, so a mark above all that were credited from that shard is new. Any other goes to the
index, as every deposit and withdrawal does. Those are few.

A mark is an epoch and a count of money records. Our first thought was Raft's index, which a restore renumbers. A count alone was the second, and it fails
after a recovery: the market's count falls below what the accounts have forgotten, and every debit is refused for ever. The epoch must be that of the last
*applied* entry. [The model](../model/funds.pml) shows what each of the alternatives breaks.

## Who carries the bet from one shard to the other
If the account's owner placed the bet, one mechanism would serve for both the usual way and the sweep. But a bet that enters North, for an account in South and
a market in North, would take three round trips: 105 ms before any batching, for a quarter of all bets. From the replica that took the call it is two in every case,
since [the near side](near-side.md) serves both halves. That replica also has the look-up and the rule for load at hand, which must both come before the debit.

Payouts go the other way, because nobody is watching the odds: the market's owner sends every credit, which keeps them in order, and the answer waits for
the settlement. That is three round trips.

Both are ordinary calls. A replica puts one in its effects, and its node routes and relays it as it would a client's (`core/node/errands.go`). There is no new
kind of message.

## A settlement for each transfer, and no watermarks
The outline has an occasional watermark for each destination. We log about ten bytes for each transfer instead. A watermark must stop at the oldest open item,
must be recomputed by a restore, and leaves `held` different at each replica. With settlements, what is open follows from the log alone, so those traps do not arise.

## The pace
At the pace that suits plain bets, the median was over the 100 ms that we were allowed. A funded bet waits for two seals and a dozen turns.
These are single runs of `drill peak --funded --accounts 200000 --markets 40000 --duration 8s` on a quiet machine of 32 cores, audited:

| A seal every | Turns in that | p50 / p99.9, ms | CPU s per million |
| --- | --- | --- | --- |
| 8 ms, as for plain bets | 5 | 102 / 149 | 138 |
| 8 ms | 8 | 97 / 119 | 147 |
| 6 ms | 5 | 97 / 117 | 140 |
| **4 ms** | **3** | **93 / 113** | **145** |
| 4 ms | 4 | 93 / 112 | 153 |
| 3 ms | 3 | 93 / 118 | 162 |

So a node halves its period while a tenth of its calls move funds. Its seals still fall on the beat of any node that does not.
Before these runs, finding accounts took a fifth of a node's CPU, in three cache misses each. They are now fetched in groups, as markets are.

## One envelope
We were advised to give statements their own types and package. Their rules have their own type and file (`core/ledger/account.go`), but an entry travels and
is stored as a `Record`. A second envelope would have needed its own forwarding, waiting, index links, searches and pages, and those are the parts in which
a slip doubles a bet. The price is that `Record` is a wider union than it was.

## Smaller choices
- **No credit can overflow**, because each shard accepts deposits, less withdrawals, only up to its share of 2⁶³. The API could not have shown wider balances.
- **A closed market stays in memory while it holds funded money.** Otherwise each of three million payouts would search the disk for its key. Payouts to plain accounts
  on a closed market do that, so they are slower.
- **A debit records the bet's deadline and version too.** Otherwise a retry with other terms could place the first bet after its deadline.
- **Frozen and short come before the market's own reasons**, so that a customer who has excluded themselves is always told that.

## Measured
At `71c3975`, on VMs of 32 cores, with 3 million accounts. These are all of the runs, and every audit passed. The last column is the share of the VM's time that its host took.

| The peak | p50, ms | p99.9, ms | CPU s per million | Largest node, MB | Steal |
| --- | ---: | ---: | ---: | ---: | ---: |
| *Goal* | *100* | *150* | | *2,048* | |
| `make bench ONLY=funded`, 120 s | 95 | 138 | 128 | 1,011 | 5% |
| `drill peak --funded --duration 30s`, on another VM | 95 | **182** | 136 | 1,016 | 0% |
| `make bench ONLY=wallet`, 60 s: funded | 90 | 125 | 114 | 996 | 0% |
| The same bets straight afterwards, from plain accounts behind a wallet on PostgreSQL | 117 | 326 | 126 | | 0% |

We did not trace the 182. [The wallet](../bench/README.md#the-peers) has a synchronous standby, batches its writes, and has no failover. Bets that enter beside its primary have a median of 90 ms,
as funded ones do from either region. So at the median, funds save only the other region's extra round trip. The gains are the tail and the failover.

| `homeward drill` | Goal | Measured | Steal |
| --- | --- | --- | ---: |
| `hot-account`: 10,000 bets a second from one account | 100 and 150 ms | Its p50 is 89 ms, and its p99.9 110 | 0% |
| `overdraft`, through a region's loss | Ten of each account's hundred bets | 5,400 accepted from 540 accounts, and none overdrawn | 3% |
| `region-loss --funded`, of North, South and North: `fault_p999_ms` | 600 | 447, 531, 456 | 0 to 3% |
| Bets whose account and market stay: p99 of the worst second | 250 | 248, **286**, 236 | |
| `payout` of 3 million bets, whose region dies half-way | 50,000 a second | 59,756, and each landed once | 0% |
| p99.9 of the peak beside it | 200 | 141 before the death, and **362** over the whole run | |

`overdraft` and `region-loss` had `--duration 27s --fault-at 8s --outage 11s`. In the three losses, p99.9 of the steady bets was 412, 475 and 424 ms, which is over the 400 of `--strict`.
Those include the bets in flight when the region died. Beside the payout, the two seconds around the death had a p99.9 of 438 and 425 ms, and five after the return had 200 to 224.

Plain bets were to stay within 5% of `73b537c`, the last build without funds. By `drill peak --duration 20s`, alternately, on a quiet VM:

| | p99.9, ms | CPU s per million | Largest node, MB |
| --- | --- | --- | --- |
| `73b537c` | 60.2, 56.8, 56.2 | 72.4, 63.6, 62.7 | 313, 312, 303 |
| `71c3975` | 58.5, 57.0, 56.1 | 69.6, 66.8, 62.5 | 341, 346, 342 |

The tail is the same. So is the CPU by the means. By the medians it is 5.0% more, which is less than one commit's runs differ by.

## Decide again if
- One round trip matters more than simplicity. Holds in memory would give it, at the price of a fence at every shard on each takeover.
- A cluster has tens of millions of accounts for each node. They are all in memory, and could be rows of the index, as closed markets are.
- Deposits come as fast as bets. They would then need a mark of their own, or a filter.
