# Doomed bets

2027-01-10. **Stands.**

- **Decision.** A funded bet that is past its `notAfter`, or whose market has closed, is rejected with no debit. It needs protocol 15.
- **The number.** Behind a backlog, half of all bets were such. Each cost a debit, a refund and two errands beside its record, and now costs the record alone.
  With a prototype, decisions after a burst on 32 cores rose from between 118,000 and 164,000 a second to about 200,000.
- **Price.** A frozen or excluded customer's late bet is told that it is late, and not that the account is stopped. The statement does not show the attempt.
  So if a salvage loses the rejection, no refund is left to have its key aborted: only a `refused` line for `books resend` does that, as for a bet that both logs have lost.

## The problem
[A funded backlog was not worked off](bugs/a-funded-backlog-is-not-worked-off.md). The longer bets waited, the more of them could only be rejected, and a rejected bet cost more than an accepted one.

## How it works
The replica that takes the call guesses, by its own clock and its applied ledger. If the bet looks doomed, it waits under its key and is forwarded, as a plain bet is.
The owner judges again, by an agreed clock and its draft. It rejects the bet, or else asks for the debit as it does for a bet that was sent ahead.
The record's stamp names the account's shard and no place in its log, so a backup's cut depends on nothing there. No format or message has changed.

A resolve could always take a key from under a debit. So the refund, the sweep and the account's fence needed no change, and nor did the flows, which count only accepted halves.
While a shard reconciles, a doomed bet is held back like any other. Otherwise a late retry could take the key of a bet that was about to be rebuilt.

## What went wrong
**A false `already_exists`.** An abort has no terms, and this rejection has. Say that a stake of 1 is sent, and finds a rival's debit of 2. The call takes the debit's terms, and keeps only a flag that its own were others.
Meanwhile a late attempt with the stake of 1 takes the key. The call's terms now differ from the record's, and it was told so, although its bettor had sent just those. The prototype failed the audit of `drill chaos --funded --not-after 300ms` that way.

Such a call is now undecided, and its retry finds the record before it asks for a debit. A replica of protocol 14 lacks that rule, which is why no bet goes unpaid while one may run.

## Options
| Option | Built | |
| --- | --- | --- |
| **The owner rejects it unpaid** | Yes | |
| The replica that takes the call answers it | No | A rejection must be a record, or a retry with a later deadline could be accepted |
| Abort the key | No | It has no terms to get wrong, but the bettor would not learn why |
| Read the account's status first, to keep its reason | No | It saves the two entries, and keeps the errand and its round trip. A stopped account's shard would hold the bet up |
| Keep each call's own terms beside its debit's | No | Every funded bet would carry them, for a race that takes three attempts with two sets of terms |
| Reject unpaid for any reason of the market's, such as a suspension | No | The owner could. But a suspension ends, so a replica's guess would often be stale, and cost a good bet a round trip. More customers would lose their account's reason |
| The account's owner refuses a debit that has become late | No | See below |

**Bets that become late on the way** are still debited and refunded. We counted them in `drill one-burst --funded --scale 0.13` on two cores, which is far beyond their capacity, in one run:

| Of 292,000 bets that were not aborted | |
| --- | ---: |
| Rejected unpaid | 229,549 |
| Debited, and placed in time | 53,286 |
| Debited, and late when placed | 8,498 |
| Debited, and their market closed meanwhile | 236 |
| Debits that were late when they were decided | 3,165 |

Only the last could be saved, which is 1% of the bets, and their errands are spent by then. It would take a second judge of each deadline, among other voters.
Where the two disagreed, the account would refuse the debit while the market waited for it, and the bet would stay undecided. That is not worth 1%.

## Checks
- `model/funds.pml` and `model/reconcile.pml`, with `DOOMED`. `NO_HIDDEN_TERMS` is the prototype's bug.
- `core/service/doomed_test.go` counts a doomed bet's errands and records, and plays every mix of three stakes among a call, a debit and a record.
- The simulator lets a bet name no debit only if it is rejected for a reason of its market's, and its market has closed or its deadline has passed. It holds each conflict against the released record.
- The audit cannot see stamps. It excuses a missing debit, or one with other terms, on the same grounds, and still requires the refund.

## What should make us decide again
A regulator that wants every attempt of an excluded customer on their statement, or a backlog in which many bets become late while they wait for their debits.
