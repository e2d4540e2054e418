# Limits on deposits, stakes and losses

2027-01-10. **Stands,** but for the wait of a debit, which [provisional debits](provisional-debits.md) have replaced.

- **Decision.** An account's limits are counts in its own log, by the calendar in UTC, judged with the debit by a clock that a majority agrees with.
- **The number.** A check outside the ledger let two simultaneous bets, one in each region, break the limit of 20 customers in 20. Inside, it is none in 20.
- **Price.** While no majority agrees on the time, a limited account cannot bet. A limit knows nothing from before it was first set.

Only the chosen design was built. The other options were weighed on paper.

## The count

| Option | Why not |
| --- | --- |
| Rolling windows | They need each entry's time, or a bucket for each hour: kilobytes an account |
| Counts for every account, so that a new limit sees the whole period | Nine counts, for accounts that may never have a limit |
| Adding the period up from the statement when a limit is set | A cut must apply at once, and that would wait for a disk, or for a store |
| A list of limits, with a link in each | A cache miss for each limit |

Each limit is 24 bytes, and an account's lie side by side in chunks without pointers. The 4 bytes that find them were padding in the account.
No limit keeps its period. The account has the time of its newest entry, and the counts begin again when the next one's is in another.

A refund must come off only the counts that had its debit. Otherwise a bet at 23:59:59 that is refused at midnight would give the new day its stake for nothing.
Replicas have the debit while it is open, but not when reconciling refunds it. So the refund of a limited account states its debit's position, and each limit keeps the position from which it counts.

A debit that is over a limit only by open debits waits, as it does for held money. That test uses no clock, so it cannot disagree with the decision that follows it a moment later.

## Whose clock

An entry's `decidedAt` never decreases along a statement, so replicas count by that and read no clock. What is left is whether the owner may date an entry.

| The owner's clock | Could | So |
| --- | --- | --- |
| Fast, alone | End a period or a cooling-off early | No majority agrees with it, and it dates nothing |
| Disputed. Entries then get a time that most clocks have reached, which may be a day old | Count a bet in yesterday, or begin a cooling-off that is already over | Whatever turns on time is undecided. Cuts, exclusions, withdrawals and accounts without limits go on |
| Disputed, after its monotonic clock has jumped ahead too | Date an entry ahead, by carrying its peers' readings forward, and so end a period early. A seed found it. After a jump of over an hour it dropped them all, and went by its own clock | A reading is carried forward for a lease at most, and none is too old while a majority is lacking. That is one node's arithmetic, so a table of jumps tests it, and no model |
| Frozen, with readings that still agree | The same, for a round trip | Rises, reopens, and the deposits and debits that a limit counts wait for new readings, as a `notAfter` does |
| Fast, with most others | End everything early, and hold the account in that period | Nothing can tell. An exclusion's end is judged by the clock and not by `decidedAt`, so an earlier jump does not shorten it |

Debits did not wait at first, and [a limit could then be passed](bugs/a-frozen-owner-counts-a-bet-in-yesterday.md). The figures below are from before they did.

A rise states in its entry when it applies. So nodes with different settings cannot disagree, and a change of the setting shortens no wait that has begun.

## After a loss

`books resend` sent deposits as any cashier does. A limit or an exclusion would now reject money that had already been taken, so it calls `ResendDeposit`, and the entry says when that made a difference.
A new deposit to a limited account waits for the end of the hold, since its count may lack lost ones. Holding every deposit would also cover a limit that was itself lost, but would hang the command of `f1015449`.

An independent check found three gaps in the first version. A resent change could loosen a limit that the customer had set since the loss, so no line now loosens one. A debtor who was excluded or at a limit could not pay.
And a salvage could keep a reversal but lose the withdrawal that had spent its payout, which then could not be sent again.

## Reading by time

A statement has an anchor at every 32nd position. A read bisects those, which for a million entries is 15 reads of the log, and then reads the gap. No index by time was needed.

## Figures

On two cores of a busy 32-core machine, so small differences are noise.

| `BenchmarkDebit`: an owner's ledger, among two million accounts | No limit | One | Three |
| --- | ---: | ---: | ---: |
| µs a debit, in three runs | 4.0 to 4.4 | 4.7 to 5.3 | 4.9 to 5.3 |

So limits cost an owner 0.6 to 1.0 µs a bet. In profiles of whole nodes, three limits take 1.6% of the CPU, and their prefetching up to 1.2% more.

    homeward drill peak --funded --limits 3 --nodes 1 --copies 1 --rate 6000 --hot-rate 2000 --markets 2000

| CPU µs a bet, alternated | No limit | Three |
| --- | ---: | ---: |
| 100,000 accounts, 12 s | 141, 131, 136 | 162, 136, 144 |
| 20,000 accounts, 20 s | 158, 159, 159 | 168, 170, 167 |
| The same, on a busier machine, with the limits' run first | 170, 170 | 169, 171 |

The drills say 0% to 8%, against a goal of 5%. Each load follows at once on the writes that set the limits, whose indexing may count in it. No run at the full peak has settled this.

| A statement of 1,001,100 entries, on 1+1+1 nodes 35 ms apart | Owner read, ms | Local read |
| --- | ---: | ---: |
| The newest 1,000, written one at a time | 43 to 59 | 6 to 17 |
| 100 from a time near its start | 37 to 48 | 1 to 7 |

## What should make us decide again

A regulator that demands rolling windows, or local midnight. The second needs only an offset in the entry.
