# A Go reader of the feed never tried the nodes that its file left out

**Mended.** It waited while the cluster was well. TypeScript and Java learn every node at once, and were not affected.

## How it showed
An independent test of exports listed one node of each region, and killed both. The export stayed alive, and wrote nothing more.

## Cause
The others are added once no listed node is healthy. But a node was probed only while calls were in flight, and a reader is no call.

## Fix
A node that fails to give its routes is probed.

## Test
The scenario `ReaderOutlivesItsList` of `TestSDKs`.

## Cost
An idle client now dials a dead node again, as a busy one does.
