# `books resend` had a withdrawal or a payout that was paid rejected for good

**Mended.** The key was used up, funds stayed on hold, and a customer's debt vanished.

## How it showed
Independent tests of salvages sent true files. In one, a rebuilt bet came back beside the charge of a reversal, and the lost withdrawal was rejected. In another, a void's release was rebuilt, and the lost payout before it was rejected with `REASON_MARKET_VOIDED`.

## Cause
The command guessed whether the ledger would accept each line, by two rules of its own. The ledger had a third, which depended on the order in which halves were rebuilt.

## Fix
The command no longer guesses. The ledger [judges a resent request](../resent-requests.md), and leaves one that it cannot accept without a record. A payout that the file reverses passes a void.

## Test
`TestALostWithdrawalLeavesItsDebtAfterARebuiltBetAndNoMore`, `TestResendPutsBackAPayoutWhoseMarketsVoidWasRebuilt`, and the seeded `TestATrueFileAlwaysGoesThroughAndLeavesEveryBalanceAsItWas` and `TestATrueFileLeavesEveryBalanceDebtLimitAndStopAsItWas`.

## Cost
Releases, payouts and reversals are resent by single calls, and not on a stream. If an account can pay only some of its lost withdrawals, those are made before the rest are named.
