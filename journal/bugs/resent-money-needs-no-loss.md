# Resent money passed every guard, with no loss

**Mended.** It took the role admin. A deposit got past an exclusion and a limit, and an empty account paid out 1,000,000,000.

## How it showed
A review of the design ran `books resend` on a cluster that had never had a salvage or a restore. After one reversal of 500, `ResendWithdrawal` took any amount, and `books check` blamed the reversal.

## Cause
The ledger honoured the mark `Resent` at any time. For a withdrawal it asked only whether the account had ever had a charge.

## Fix
[One rule](../resent-requests.md), in `ledger/hold.go`, applies from a loss's opening to the end of its hold. A withdrawal may then owe no more than has been taken back from its account since. At any other time a resent request passes nothing.

## Test
`TestWithNoLossAResentRequestPassesNothing` and `TestAResentWithdrawalOwesOnlyWhatWasTakenBackSinceTheLoss`.

## Cost
Resent requests need protocol 15. A line that was forgotten until after the hold is judged as a new request.
