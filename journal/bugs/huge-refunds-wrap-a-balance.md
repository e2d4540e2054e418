# Refunds of over 9 × 10¹⁸ wrapped a balance while shards reconciled

**Mended.** No release had it. Some rebuilt entries showed a debt that the account never had. Its final balance was right.

## How it showed
A tester staked and released 10¹⁷ two hundred times from one account, and had a salvage lose all of that on the market's side.

## Cause
[Reconciling](../reconciling.md) rebuilds every stake before any release, so that no payout is reversed for want of a stake that is yet to come. The escrow is full after 46 such stakes, and the rest are refunded.
Their releases are reversed only afterwards, so for a while the account has both, which is more than 64 bits hold.

## Fix
An entry that would overflow waits for a later pass. That alone would deadlock, since reversals wait for the stakes to agree, and those for the refund. So a full account has its releases and payouts judged at once.
To rebuild both in their first order needs an order between shards that no log has.

## Test
`TestReconcilingOverflowsNoBalance`.

## Cost
Accepted bets were still refunded for want of room, and payouts were never judged early. [Both are mended](huge-stakes-stop-reconciling.md).
