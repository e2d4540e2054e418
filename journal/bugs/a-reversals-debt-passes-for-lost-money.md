# After a loss, a reversal's debt passed for lost money

**Mended.** `books check` failed until the customer paid, and its cure was to forgive a true debt.

## How it showed
An independent test of salvages lost a statement with a deposit, two bets, a payout and its reversal. The file was true and the balance came back as it had been, but the check said that lost money had been spent.

## Cause
Each entry decided whether the debt was from reversals by the balance before it. Reconciling puts entries back in any order, and the deposit comes last.

## Fix
From a loss to the end of its hold, a debt is from reversals if it is no more than the charges of that time. Replicas and the check of a backup share that sum, in `ledger.TakenBack`.

## Test
`TestALostWithdrawalLeavesItsDebtAfterARebuiltBetAndNoMore`, `TestAReplayTellsAReversalsDebtByTheChargesSinceALoss`, and the seeded `TestATrueFileAlwaysGoesThroughAndLeavesEveryBalanceAsItWas`.

## Cost
If a file lacks a deposit, and the account has had charges as large as its debt, that debt still passes for theirs. A true history could leave the very same entries.
