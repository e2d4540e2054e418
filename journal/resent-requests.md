# One rule for resent requests

2027-01-10. This stands.

- **Decision:** the ledger alone judges a resent request. During the hold it passes what the order of a repair could turn against it, and it is never rejected, but left without a record.
- **The number:** `books resend` lost its rounds of corrections and its three checks of accounts, about 400 lines.
- **Price:** protocol 15 and batch format 9, a map of charges for as long as a hold lasts, and single calls for resent payouts.

## The problem
A loss takes a different tail from each log, and reconciling puts halves back in any order. So a request that was accepted once may meet a ledger that already has what followed it: a reversal, a void, a freeze, the payout that corrected it.
A rejection is final, so the command read accounts and markets to guess each verdict, and searched for an order in which every line would fit. Its guesses [differed from the ledger's](bugs/resend-has-true-lines-rejected.md), [some histories had no such order](bugs/a-rebuilt-payout-blocks-the-one-that-it-corrected.md), and the ledger's own exceptions [applied with no loss](bugs/resent-money-needs-no-loss.md).

## Options
Only the last was built.

| Option | Why not |
| --- | --- |
| Mend the command's guesses | They are copies of the ledger's rules, and the next change would part them again. No guess makes an order where there is none |
| Accept whatever is resent during the hold | A mistyped withdrawal becomes a debt, and a missing reversal pays a market out twice. A plain wallet credits that at once |
| Accept it, and check the books before the hold ends | The same, since the wallet does not wait for the hold |
| Refuse all that is resent outside a hold | A forgotten line could not be sent at all. Judged as a new request, it can do no harm |
| Carry the generation in each request | A gateway reaches only its own generation's shards, so it can check the name alone |
| **Bound each exception by what the ledger can know** | Built |

## Why the bounds are enough
**A withdrawal** left a balance of zero or more, and so did each bet and withdrawal after it. Only a charge, or a credit that reconciling undoes, can then take the balance lower. Those are later on the same statement, so a loss that took the withdrawal
took them too, and they have been written again since the opening. A second loss during the hold does not restart that sum.

**A market** whose close survived has all its bets. Once every reversed payout and its reversal are back, its escrow has all that is still to leave it. Only the reversed payouts may not fit, so the request marks those.
A market that had not closed may have lost stakes from both logs. Its payouts stand, as rebuilt ones do, and its escrow shows the debt.

The seeded test's first failures were its own. After those it found only that an exclusion was rejected behind a freeze, which the ledger now accepts.

## What it cannot tell
A file that lacks a reversal overdraws a market that had not closed, just as lost stakes do, and the command can only name the market. If it had closed, [the hold stays](bugs/a-hold-ends-without-a-reversal.md). A file that lacks a deposit may leave a debt that passes for a reversal's, if that was as large.

## Decide again if
Lines carry the time or the position of their first answer. Then limits could count them in their own period, and rises could be put back.
