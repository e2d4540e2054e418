# `books check --keys` did not name a bet whose rejection was lost

**Mended.** A retry of such a bet [was decided afresh](a-lost-rejection-is-decided-afresh.md), and nothing told the operator which they were.

## How it showed
An independent test of salvages lost the records of funded bets that a suspended market had rejected, and kept their debits and refunds. Their retries were accepted.

## Cause
A debit and its refund cancel out, so neither the sums nor the search for lone halves saw them.

## Fix
`--keys` names each refunded bet whose market has no record that refused it. In JSON they are `lost_rejections`. A bet whose entries were lost too leaves nothing to name.

## Test
`TestARefundedBetIsNamedIfItsRejectionWasLost`.

## Cost
`--keys` keeps a hash in memory for each funded request that was ever refused, and reads the feed's end once more.
