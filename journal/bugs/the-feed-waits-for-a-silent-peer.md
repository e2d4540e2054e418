# A new reader of the feed hears nothing while its node waits for a dead peer

**Mended.** For a second it got no heartbeat, and no record of any shard.

## How it showed

An independent check of recorded requests paused north-1, and moved a reader to another node of North at once. A reader that was already following there had no gap.

## Cause

A stream sent nothing until its whole fetch had ended. The fetch waited out its time for each node, even one that was by then known to be silent.

## Fix

A stream now sends its slow heartbeat while a fetch is open, whatever that waits for: a peer, a disk, a store or its token's turn. A fetch also stops waiting for a node once that is known to be silent, so the other shards' records follow at once.

## Test

`TestASilentPeerDoesNotSilenceANewStream` and `TestAPeerThatIsKnownToBeSilentHoldsUpNoOtherShard`. On real processes, the longest silence in five rounds fell from about a second to between 0.21 and 0.25 s.

## Cost

A goroutine and a timer for each fetch. A reader that has caught up fetches nothing.
