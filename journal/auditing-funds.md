# Auditing funds: a statement is one more book, and most are read from the feed

2027-01-05. This stands. It adds to [how a run is judged](audit-and-drill-figures.md).

- **Decision:** the audit replays a statement with the code that replays a market, and then holds it against the markets' records of that account.
  In a large run it takes the entries from the feed, and reads only one account in 64 in pages.
- **The number:** 3 million statements took 160 s in pages, and 20 s from the feed. Each is one run on a busy machine.
- **Price:** for the other 63, the regions are compared by a digest of what one node in each serves, and nothing proves that it read its own region's replica.

## The problem
A funded bet leaves two records in two shards, and may leave a third. Each alone can be right while money is lost between them. The audit took
one market at a time and then forgot it. And it had just filled 32 GiB on [a run of 72 million plain bets](one-view.md).

## Memory first
The hot market's records were structs with pointers, held twice while its pages were joined, beside 4,096 other markets, on a heap that could double.
They are now packed as the history is, the markets in progress are bounded by their requests, and a large audit lets its heap grow by a fifth.
On one history of 11.4 million bets the audit's peak fell from 5,303 MiB to 2,614, for 141 s of CPU in place of 108. That is one run of each.
It makes about 16 GiB for 72 million, which we have not run. Funded markets' records and all entries are kept to the end, so a funded bet costs about twice as much.

## What is checked
A statement has positions, epochs, keys and reads, so every promise about those carried over with no new code. One rule of time did the most: *a request comes after all
that was answered before it*. A payout's answer counts as showing its credit's position. So that rule alone says that paid money can be spent at once, and that no bet slips in before a freeze.

- **A true rejection.** The audit knows the future: which debits are refunded further on. A rejection for lack of funds must hold even with that money back.
- **A bet with no debit** may only be one rejected for an account that, for all that clients had been told, was not yet open.
- **An abort** needed a client's resolve. An account's owner now resolves too, so the audit also allows an abort of a funded bet that was sent at least 3 s before it. That is the one check that became weaker.
- **`already_exists` on a key that ends aborted** is true if the debit held other terms. It is judged on the statement.
- **Conservation** sets the statements' deposits and withdrawals against what the owners say are the balances and funded escrows.

Each check has a planted fault that makes it fire, read both ways (`TestPlantedViolationsAreCaught`, `TestTheFeedIsAShortCutThatHidesNothing`).
The audit cannot tell whether `REASON_TOO_MUCH_MONEY` is true, nor whether `held` was right in the middle of a run. The simulator sees both.

## Reading the statements
We built both. **Pages** came first, since they are what a customer reads: an owner read, and a page from each region. We guessed 75,000 accounts a second and got 19,000.
A node reads a whole batch of its log for each entry, and a bulk deposit makes large batches. **The feed** reads each batch once, at the 400,000 records a second that a node
allows, while the markets are being audited. Every account's owner is still asked where it stands. If that does not fit the feed's entries, or the regions' digests differ, or money is held,
the account is read in pages after all, so the short cut can only save time.

## What should make us decide again
A funded run that outgrows memory: the accounts' 1,024 groups could be audited in several passes, or spilled to disk. Or a feed that can be asked for some shards only, which would let every node serve a part.
