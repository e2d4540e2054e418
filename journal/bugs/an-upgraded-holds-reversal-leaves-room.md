# A reversal in an upgraded hold left its payout's room

**Mended.** No release has this. A customer could lose reversed winnings on top of a loss limit.

## How it showed
An independent test of restores upgraded from `88e2db18` during a hold, and then resent a reversal. A bet of 2,000 passed a limit of 100.

## Cause
[A hold leaves payouts and reversals out of some counts](a-resent-payout-counts-in-a-later-period.md), and took it for granted that both would meet the same rule. But protocol 14 counts every payout, and its checkpoint does not say when the loss was.

## Fix
During a hold, the owner looks up a charge's credit, as it does a release's debit. The charge counts wherever that credit does, and so does an undoing.
To count every charge of such a hold would have been simpler, but a wrong payout and its reversal would then together use up the limit.

## Test
`TestAReversalCountsWhereverItsPayoutDid`.

## Cost
One search for each reversal in a hold, if its account has a loss limit. That [can need a store](a-release-under-a-loss-limit-needs-a-store.md).
