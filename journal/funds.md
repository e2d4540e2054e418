# Funds: debit first, and stamps in place of a filter of keys

**This stands.** A funded bet is debited in its account's log, and then placed. A key is debited or credited once because requests carry stamps, and not because a statement's keys are remembered.
What settled it: an account costs about 100 bytes of memory however long its statement is, and a new debit reads no disk.
Its price: [as a rule](the-speed-of-funds.md) two round trips, two records and a settlement for each bet, which also waits out a failover of either shard.

Funds were first built at `26e2da2`, and taken out the same day: they had never passed CI in one piece, and the code beneath them had [bugs](bugs) that lost bets.
They were later ported in steps, since a merge conflicted in 385 places. That commit's disks do not open. Its `journal/funds.md` has the first measurements.

## The problem
A bettor also waits for a wallet, and a wallet that survives a region's loss is a second Homeward. On PostgreSQL with a synchronous standby, ten bets by one customer
took 729 ms, and there was no failover. With an asynchronous one, 1,000 was staked twice.

## How an account knows that a key is new
A market proves that with a Bloom filter, which leaves memory when the market is done. An account is never done. Only the last option was built. Arithmetic, or a schedule on paper, ruled out the rest.

| Option | Why not |
| --- | --- |
| A filter for each account or shard | Two bytes a bet, for ever |
| Look each key up in the index | A page of each run for every bet, and no debit's link could ever leave the disk |
| Remember keys for some seconds, and refund a duplicate | A node that is paused for longer puts a second debit on a statement |
| Sequence numbers for each pair of shards | They serve credits, but not the client's key, and a salvage uses numbers again |
| **Stamps** | Built |

A stamp is an epoch and a count of money records. A debit closes only after its market has a record of the key. So a request for a debit says "the market had none up to this stamp".
The account's shard keeps its open debits, the closed ones for a second, and for each other shard the newest stamp that closed a debit which it has forgotten. A request that is at least so new
cannot be for a forgotten debit. An older one is undecided, and is made anew. The second decides only how seldom that happens: no answer depends on a clock.

A credit has the stamp of its release or payout. Owners send them in order, so a stamp above all that were credited from that shard is new. Any other is looked up, as each deposit and withdrawal is.

## What the port changed, and why
| What went wrong at `26e2da2` | Now |
| --- | --- |
| A misspelt account swallowed a payout | The payout first asks whether the account has had money. Accounts never close, so a yes from any replica is final. A freeze or a rejected withdrawal begins a statement, since it must be remembered, but does not count |
| An order paid back under two ids took another customer's stake | Releases are credited too, and each states what is left of its bet |
| A customer who had excluded themselves could not be given their money | `EXCLUDED`. It replaces a freeze only if it names the version. Otherwise a customer under suspicion could exclude themselves, and withdraw |
| After a loss, a delayed reopen ended a later self-exclusion | An account's version is 1, plus its changes, plus its shard's leaps. So a new generation touches no account |
| After a loss, a retry moved money twice | Either half of a transfer has all that is needed to rebuild the other. Each shard sums its halves with each other shard (`flows.go`), so a missing one shows without reading a log. A new generation forgets the closed debits: a refunded one could pay for a retry |
| Two huge deposits stopped all of a shard's others | Those above 10¹² may use only half of its share of 2⁶³. The shares are why no credit can overflow |
| A debit could resume through `Find`, which called a forgotten one absent | `Find` never says that of a debit. Only a stamp or a search can |

## Smaller choices
- **A settlement for each transfer,** of about ten bytes, and no watermarks. A watermark must stop at the oldest open transfer, and would leave `held` different at each replica.
- **An entry is a `Record`.** A second type would have needed its own forwarding, waiting, links, searches and pages, which are the parts where a slip doubles a bet. The price is a wider union.
- **A closed market stays in memory while it holds funded money.** Otherwise each of a million payouts would search the disk for its key.
- **A debit keeps its bet's deadline and version.** Otherwise a retry with other conditions could place the first bet after its deadline.
- **Frozen and short come before the market's reasons,** so that a customer who has excluded themselves is always told that.
- **Plain records keep their bytes.** Only a batch that concerns funds has format 6.

## Decide again if
- A node has tens of millions of accounts. They could be rows of the index, as closed markets are.
- Deposits come as fast as bets. They would then need a stamp or a filter of their own.
