# A funded bet whose rejection was lost is decided afresh

**Open.** A bet that was answered as rejected can be accepted on a retry. It pays anew, so the books balance.

## How it showed
An independent test of salvages lost a market's rejections, and kept their debits and refunds. Their retries were accepted.
The second story in `funds-a-salvage-cuts-the-market.txt` shows the same. `books check --keys` [names such bets](a-lost-rejection-is-not-named.md).

## Cause
After a loss, shards reconcile until their flows of money agree. A debit and its refund cancel out, so nothing gives the market that key back.

## Fix
None yet. This design was not built: once the flows agree, the account's owner walks back through its log, and resolves closed debits
until each market shard shows an original bet that survived. A pair of shards that was idle may have no such bet, so the walk needs a bound.

## Test
`TestARefundedBetStaysRejectedAfterALoss`, which is expected to fail.
