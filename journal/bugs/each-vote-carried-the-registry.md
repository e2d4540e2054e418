# Each shard's vote carried its own copy of the registry

**Mended.** A voter sent the whole registry once for each shard, to a candidate that [might lack some of it](stopped-clocks-keep-a-token.md).

## How it showed
The votes of 12 shards made a frame with 12 copies. With 48 shards and 512 tokens that would be about 3 MB, on the channel that holds the leases and queues 1 MB.
It takes an election just after a change to the registry, or among nodes with rival copies.

## Cause
Each vote added the registry to its frame, although a node reads only a frame's last.

## Fix
A frame carries it once, for its votes and for gossip.

## Test
`TestTheVotesOfOneFrameShareOneRegistry`, in `internal/core/node`.

## Cost
None.
