# A window stayed narrow for as long as a region was rebuilt

**Mended.** After an overload, a shard could work its backlog off at a fraction of its capacity, with its cores idle. No answer was wrong.

## How it showed
The last 400,000 bets of a funded day on one machine were decided at a flat 34,000 a second, although the load had ended. The line's model then showed the same. We did not watch the window in that run.

## Cause
The line takes an answer within half of the path for a retry, and learns nothing from it. While a region is catching up or being rebuilt, the path allows 120 ms for that, although it may acknowledge entries in 35.
So every write of one round trip was passed over, such as a plain bet or [a doomed one](../doomed-bets.md), and a window that an overload had narrowed stayed so.

## Fix
A route also says what its path is if that region does not lag. Only an answer within half of that is taken for a retry.

## Test
`TestAWindowRegrowsAfterAnOverloadThoughItsWritesTakeAThirdOfThePath` and `TestOnlyARoutesLongerPathAllowsForARegionThatIsBeingRebuilt`.
