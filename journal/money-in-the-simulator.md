# Money in the simulator and the model

2027-01-05. This stands.

- **Decision:** the referee judges each money record when it is written, against the other shard's disks, and not when a client sees it.
  The model has no messages: a shard may act on any released prefix of the other.
- **The number:** in 100,000 seeds, 75,000 of them with money, none was made, lost or left held. Of 39 bugs that we planted in its path, 27 were caught within 150 seeds.
- **Price:** a seed takes about a tenth longer. The referee has a second copy of an account's rules, and reads the format of a settlement for itself.

All figures are our own. [The searches](runs/searches.md#with-money) are on their own page.

## The problem
The referee watched one shard at a time, and believed in a record once a client had been shown it. But a debit, a refund and a credit are written by one shard on
another's word, and no client need ever see them. Most mistakes there do harm only if a failover then drops the tail that was spoken of. That happened to a money record in one seed of ten,
and to the one record that matters in far fewer.

## When to judge
| Option | |
| --- | --- |
| Add the books up at rest | Not built. It finds a bet that was placed on an unreleased debit only if that debit is then dropped, and cannot tell a true rejection from a false one |
| Judge each entry as it is written | Built. A record that rests on one which is not yet on a majority of disks, in two sites, fails at once |

So the referee follows the log of each shard's newest leader, which has every released entry. When that log loses a tail, it reads the whole log again. It adds
each statement up by its own rules, and requires the first reason that applies and no other.

- **A rejection is true** if the account would still be short with all that is held for bets which are not yet accepted on enough disks.
- **Freezes, deposits and payouts need no rule of their own.** When a key is first sent, the referee notes how much of its statement clients know of, and its entry must come after that.
  An answered payout counts as knowing of its credit.
- **`held` has no position,** since settlements have none. A read must show between the most and the least that was held at its position, and zero at rest.
- **After `recover --accept-loss`,** a key is excused only if one of its records was on enough disks to be released, and the new owner lacks it. A lost refund is no excuse.

The first disasters left the books unbalanced in one seed of 1,000, since a cut loses nearly the same moment of every shard. Now half of them withhold one shard's log alone,
and it is one in 250.

## The model
[funds.pml](../model/funds.pml) was written from the design, before the code. With messages as state, every stale request would multiply the states. But a correct shard
passes on only what is released, so any message could be made again from an old prefix. The state is then just two logs: 803,082 states for two bets, a payout and a restore.
The design held, and each of 22 rules broke it when removed. Writing it showed two things that the design had not said: a mark must have the epoch of the last entry that was *applied*, and must count aborted keys.

## What the seeds found
No wrong money, and three faults of the core in the first 1,000 seeds. Each has a script.

| Fault | Mended by |
| --- | --- |
| A bet waited for its debit, and then began its two seconds again at the market. One was held for over five | One deadline for the whole call |
| Each new owner began a debit's three seconds again. A shard that moved every three seconds never swept it | The debit's age is taken from its record |
| A payout's `durableIn` named the sites of its settlement | It names the payout's |

## What the matrix found
`--funded` makes half of the matrix's bets funded, a half of those across the regions. Plain bets beside them keep their limits. Funded ones get twice the wait, 800 ms, since they wait for two shards,
and 15 s between answers where a slow part completes the majority. We set both before the first run. The plain matrix is unchanged, so its known misses still mean what they did.

With a thin link, nearly always one node's uplink, funded bets had a p99 of 0.8 to 16 s in 55 cells, where plain ones mostly had under 200 ms. A plain bet has a region in which it need not be forwarded, and its client hedges to that one.
A bet whose account and market are in different regions must cross somewhere. So it showed two faults that plain bets had hidden:

1. A node left a good relay as too narrow, because the direct link's old queue was still draining. It now needs a frame sent since it chose that path to have queued.
2. A call waited at the node's own replica although the node was dropping what that forwarded. It now goes to a neighbour in the site.

| Tried, on those cells | Still missing |
| --- | ---: |
| As it was | 55 |
| Such a replica calls itself behind. Not kept: beside a starved owner, plain bets then waited up to 5.7 s | 12 |
| The second fix alone | 12 |
| The second fix, and also avoiding a replica whose entries are 150 ms overdue. Not kept: too little for its state | 9 |
| The first fix alone, with other changes to paths that were being made | 22 |
| Both fixes, with those changes | 8 |

Those cells were chosen for having missed, so any change of timing would have mended some. The whole matrix is in [the searches](runs/searches.md#with-money).

## Planted bugs
We planted 39 by reading the core, in [bugs_funds.go](../internal/lab/mutants/bugs_funds.go), where others have since added more. Eight harm only time or `durableIn`, or need amounts that no seed has, and name a script.
Of the other 31, four survived 1,000 seeds. All four concern marks, and need a stale request to meet a restart or a settlement out of order. Seeds caught two of them about once in 1,000 and 2,000,
and one not in 10,000. Three now have scripts.

## What should make us decide again
- A seed has at most five funded accounts and four shards. No seed fills a bound, such as those on parked requests or open payouts.
- The simulator takes no backup. The closed cut is in the model, and the referee checks that each record names a released mark which covers what it follows from.
- The referee decodes money records with `ledger.Scan`. A mistake that the encoder and the decoder share shows only where a record is held against its request.
