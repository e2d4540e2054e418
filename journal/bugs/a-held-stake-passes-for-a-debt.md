# A held stake passed for a debt

**Mended.** A customer who could pay was rejected for good as frozen, and a deposit passed a limit of 0.

## How it showed

An independent load with a checker of its own found it, with no fault, in 28 of 47 runs. A customer has 1,000 and a wrong payout of 500, and stakes 1,400 on a suspended market.
The payout is reversed before the stake is refunded. For that round trip the balance is -400. A withdrawal of 100 got `REASON_ACCOUNT_FROZEN`, and a deposit of 100 was let past an exclusion or a limit, since it "only paid a debt".

## Cause

A request waited for open debits only if it would be rejected for want of funds. A balance below zero has another reason, and so skipped the wait. Deposits never waited.

## Fix

`Draft.MustWait` now asks one question of all three requests: could refunds of the open debits change the answer? That covers the amount, the reason for a rejection, and a deposit's exemption.
No record changes, so it needs no protocol.

## Test

`TestAStakeThatMayBeRefundedMakesNoDebt` and `TestADebtThatNoRefundCanEndHoldsNothingUp`. The simulator's referee, the audit and `test/promises` had all allowed any rejection below zero. Each now requires that the debt would outlast the refunds.

## Cost

Such a request waits for the bet, or is undecided. A read during that moment still shows the debt, beside what is held.
