# The SDK preferred a node that it had never asked

**Mended.** In a client's first second, while no node heard an owner, a bet with no `Via` could try the other region first. It was answered all the same.

## How it showed
`TestTheSDKAndTheClusterAgreeOnEachMarketsShard` failed about once in a thousand runs: a bet entered in South. Its fake nodes name no owner.

## Cause
A bet [leaves a region](markets-that-stay-pass-250-ms.md) whose nodes hear no owner, if the other has one that does. A node that had yet to give a status counted as such a one.

## Fix
Only a node that has given a status draws bets to its region.

## Test
`TestABetIsNotDrawnToANodeThatHasGivenNoStatus`.

## Cost
None.
