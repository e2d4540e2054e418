# A void runs during a hold whose halt was ended by hand

**Open.** No money moves wrongly, but `books resend` then refuses a true file.

## How it showed
An independent test of files lost a payout of 400 in a salvage, and ended the loss's halt by hand. `market resettle --void` then reversed only the payout that had survived, and gave back every stake. `books resend` refused the lost payout.

## Cause
A run waits for the hold if one of its lines pays a funded account. Otherwise it waits only once `books resend` has begun, since a ledger of plain accounts may stay on hold for good. A void and a single reversal have no lines.

## Fix
Not made. They should wait whenever the ledger has had a deposit. The market's funded escrow cannot tell, since it may all have been paid out.

## Test
`TestAFundedMarketsVoidWaitsForAHoldWhoseHaltWasEndedByHand` is expected to fail.
