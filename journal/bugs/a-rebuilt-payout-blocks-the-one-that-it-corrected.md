# A rebuilt payout blocks the lost one that it corrected

**Open.** `books resend` refuses a true file, and funds stay on hold until two lines are taken out. No money is made.

## How it showed
An independent check salvaged random histories that had corrections in them.

## Cause
A market's shard loses a wrong payout, its reversal and the right payout. Another shard keeps the right winner's credit, so reconciling rebuilds that payout, which takes the escrow.
The wrong one then never fits, and its reversal has nothing to name.

## Fix
None yet. A resent payout would have to overdraw the escrow until its reversal follows, as a rebuilt one may.

## Test
`TestResendPutsBackACorrectionWhoseLastPayoutWasRebuilt` is expected to fail.

## Cost
The pair is missing from the ledger. If the wrong winner had withdrawn the money, a deposit must stand in for it, and the ledger does not show their debt.
