# A short burst handed a shard to another token's flood

**Mended.** After a burst of one second, a steady token kept a quarter of its shard for as long as another token's bulk job ran. Its bets waited 3 s or were refused. No answer was wrong.

## How it showed
In an independent test of the limits. The token sent a third of the shard's capacity, and the job kept half a second of work open.

## Cause
The line took the token with the longest line for the one that surged, and gave it the fewest places. With so few, its line stayed the longest.

## Fix
[Equal shares](../equal-shares.md), which depend on nothing that a token did before.

## Test
`TestATokenUnderItsShareIsInTimeWhateverItDidBefore`, `TestATokenThatAsksForMoreGetsItsShareBesideABulkJob` and `TestTokensGetEqualPartsOfATakeThoughOneCameFirstAndHasABusyMarket`.

## Cost
Beside a flood, a token that needs over an equal share no longer gets it. A burst's backlog goes only as fast as that share exceeds the token's rate: at a third of the capacity, a line of 2 s takes 6.
