# A Go reader of the feed never tried the nodes that its file left out

**Mended.** It waited while the cluster was well. TypeScript and Java learn every node at once, and were not affected.

## How it showed
An independent test of exports listed one node of each region, and killed both. The export stayed alive, and wrote nothing more.

## Cause
The others are added once no listed node is healthy. But a node was probed only while calls were in flight, and a reader is no call.

## Fix
The others are also added once every listed node has failed to give its routes.

The first fix probed such a node, and an independent test of a thin link showed the harm. The routes and the probe waited behind the reader's own pages, so every node counted as failed and was dialled up to ten times a second. Those handshakes then filled the link. A client with no call in flight again probes nothing.

## Test
The scenario `ReaderOutlivesItsList` of `TestSDKs`, and `TestAClientWithNoCallDoesNotRedialANodeThatIsLate`.

## Cost
If all of a region's listed nodes take over a second to give their routes, its others are added although none has died.
