# A reversal let huge bets fill a market's escrow

**Mended.** Every ordinary bet was then rejected with `REASON_ESCROW_FULL`.

## How it showed

An independent test placed a plain bet of nearly 2^62, paid it out, placed another, and reversed the payout.

## Cause

A huge bet was held to half of the escrow by what that had now, and not by the payouts that might come back.

## Fix

A reversal of over 10^12 is held to the same half, unless a loss took it.

The first fix counted the payouts against a huge bet instead. But a market that pays out as it goes then stops taking huge bets for good, which a test of losses relied on.

## Test

`TestAReversalLetsNoHugeBetsFillTheEscrow`. The ledger's model and the audit have the rule too.

## Cost

Such a reversal goes through only once the later huge bet has been released.
