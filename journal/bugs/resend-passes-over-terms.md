# `books resend` claimed lines that it had not put back

**Mended.** An exclusion lacked its end, a customer was never told to ask for a rise again, and a limit on losses had too much room.

## How it showed
An independent test of the commands added `until` to an exclusion that the ledger had without one, and listed a rise of a limit. Both times the command said that the ledger had every request.
The third was found by reading, and then shown: a payout from before a lost limit was resent after it, and so counted as winnings under it.
A test of restores also listed the suspension, the close and the void of each market. They raced, and those that lost were rejected in silence.

## Cause
The command excused a conflict by its own comparison, which was older than `until`. It compared no term of a rise that had survived, and kept no list of those that it aborted. All limits went before all money.

## Fix
It repeats a change of status with the version that the entry names, so the ledger compares every other term. It does the same for limits, and names each one that it aborts or overrides. Limits on stakes and losses go after payouts. Suspensions go before closes, and those before voids.

## Test
`TestResendComparesEveryTermAndNamesEachRiseThatItLeavesOut`, `TestResendSuspendsAndClosesBeforeItVoidsAndNamesAChangeThatComesTooLate` and `TestResendPutsBackAPayoutWhoseStakesWereLostAndNamesTheRest`.

## Cost
A lost payout from after a lost limit makes no room under it either. One from an earlier period still counts under a limit that survived, since a line has no time.
