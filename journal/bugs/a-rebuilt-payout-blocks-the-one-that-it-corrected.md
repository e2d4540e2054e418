# A rebuilt payout blocked the lost one that it corrected

**Mended.** `books resend` refused a true file, and funds stayed on hold until two lines were taken out. No money was made.

## How it showed
An independent check salvaged random histories that had corrections in them.

## Cause
A market's shard loses a wrong payout, its reversal and the right payout. Another shard keeps the right winner's credit, so reconciling rebuilds that payout, which takes the escrow.
The wrong one then never fits, and its reversal has nothing to name.

## Fix
During the hold, [a resent payout that the file reverses](../resent-requests.md) may overdraw the escrow. Its reversal is sent next.

## Test
`TestResendPutsBackACorrectionWhoseLastPayoutWasRebuilt`.

## Cost
If the command stops between the two, the escrow is in debt until it is run again. Funds stay on hold meanwhile.
