# A surge begins with a long queue

**Open.** In the first second of a large surge, the bets of other markets can wait over 400 ms. Nothing is lost.

## How it showed
Under [credits](../credits.md), in [four runs](../the-start-of-a-surge.md) of `drill overload --times 10`: the median bet of the surge's first second waited 259 to 432 ms. The model of [the line](../the-line.md) shows the same.

## Cause
A node lends 8,192 places without proof, so that a burst which it can carry does not wait. It cannot tell that from a surge until answers are late.
If the cluster decides 20,000 bets a second, those places alone are 400 ms of work.

## Fix
In part. [Tokens take turns at the owner](../places-and-turns.md), so a token within [its equal share](../equal-shares.md) does not wait behind the flood. So do [a token's busy markets](../a-line-that-fed-itself.md), with its others.
A disk or a link still takes all in order. So does a replica, with the funded bets that come back from their debits.

## Test
`TestTheStartOfASurgeMakesNoOtherMarketLateAtADisk` is expected to fail.
`TestACostlySurgeLeavesALargeTokensWritesInTimeOnASmallNode` was too, with a token that needed 62% of what the surge left. 66% of its bets were in time. With equal shares 24% are, and 99% of a token's that needs half.

## Cost
None.
