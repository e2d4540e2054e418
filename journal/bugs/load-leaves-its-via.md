# The drills' load did not enter at its `via`

**Mended.** While a region was cut off or slow, and for a second afterwards, the drills sent it no bets. No release had this.

## How it showed
By reading, and then in a test of the SDK: a bet with `Via: "north"` went to South, though North answered at once.

## Cause
The SDK had learned to [try such a region second](region-cut-off-twice.md), whatever `Via` said. But the load is built on the SDK, and must try the other region only after an error or 120 ms of silence.
So the drills gave better figures for an easier load, and their audits seldom saw a bet enter a region that was cut off.

## Fix
Only a bet with no `Via` is sent to the other region first (`client/call.go`).

## Test
`TestABetEntersAtItsViaWhileThatRegionAnswers` fails without the fix.

## Cost
A bet whose `Via` is cut off or slow waits for a hedge again. In the drills, p99 is then about 200 ms for as long as a region is slow, against 135, and [a region that is cut off twice](region-cut-off-twice.md) needed another fix.
