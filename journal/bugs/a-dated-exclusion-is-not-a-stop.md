# An exclusion with an end waited behind ordinary calls

**Mended.** This was so in all three SDKs, until one such request had got through. The customer could bet meanwhile.

## How it showed
An independent test of the SDKs filled each with withdrawals. TypeScript and Java refused the exclusion as busy, and Go never sent it.

## Cause
A request with a field of protocol 14 first waits for a status, and that was an ordinary read.

One node's word was also enough to refuse it, although a node that is cut off may not have heard that the upgrade has ended.

## Fix
The question travels as a stop: in Go always, since all calls share one, and elsewhere if the call that waits is one. After a no, the other region is asked too.

The statuses that the SDKs already poll would have saved the question, but released nodes leave the protocol out of those.

One node's yes stays enough. A protocol is in force only once every member speaks it, and the others then refuse a node that goes back, so that one can decide no write.

## Test
The scenarios `StopsGoFirst` and `MidUpgrade` of `TestSDKs`. The latter has two clients that were refused: one may repeat its call while only one region has heard, and the other's first call must succeed once both have.

## Cost
During an upgrade from protocol 13, a refusal takes one more round trip.
