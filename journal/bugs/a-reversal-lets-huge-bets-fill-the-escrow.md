# A reversal let huge bets fill a market's escrow

**Mended.** Every ordinary bet was then rejected with `REASON_ESCROW_FULL`.

## How it showed

An independent test placed a plain bet of nearly 2^62, paid it out, placed another, and reversed the payout.

## Cause

A huge bet was held to half of the escrow by what that had now, and not by the payouts that might come back.

## Fix

It counts those too. To bound the reversal instead would have left a wrong payout that could not be corrected.

## Test

`TestAReversalLetsNoHugeBetsFillTheEscrow`. The ledger's model and the audit have the rule too.

## Cost

A market that has paid out nearly 2^62 takes no more liabilities of over 10^12.
