# One `ListMarkets` stopped a shard's owner, and then the next

**Mended.** Any token that may list markets could do it, in a cluster of up to three shards a home whose markets had many removed selections and suspensions.

## How it showed
An independent test gave 4,096 markets 256 removed selections and eight suspensions each, and asked another node for a page of 10,000. The owner died with `a frame is larger than peer.MaxPayload`. The retry killed its successor.

## Cause
A shard's part of a page was bounded by its count alone. A market can take 2.4 KB, so 4,096 take more than the 8 MiB of a packet. The mesh took an oversized frame for a broken invariant, although clients decide how large some are.
[The books](the-books-overfill-a-frame.md) had done the same, and were mended alone.

## Fix
- A gateway asks a shard for at most 1,024 markets, which fit whatever they hold. An owner that ended its page early was the other way, but a gateway of protocol 14 takes a short page for the shard's last, and would have left markets out.
- An answer that still does not fit, as one to such a gateway may not, becomes an error for its caller, where it is built.
- The mesh drops an oversized frame and logs an error. The feed's own check of that went.

An owner makes one such page in a turn. Our first attempt left it eight, since a market counted as an eighth of a read, and an independent test of the fix then deposed owners with 64 callers.

Every other sender was read for its bound. One had none: a console's note carries a node's status, in which each shard repeats each halt, so 64 halts on 1,024 shards would pass 8 MiB. Notes are now always packed, as those for scrapes were. That was reckoned, and not run.

## Test
`TestAnOwnerMakesOneFullListInAFlush`, `TestNoShardIsAskedForMoreMarketsThanFitOneAnswer`, `TestTheLongestAnswerThatAGatewayAsksForArrivesWhole`, `TestAnAnswerOfAnySizeArrivesOrIsAnErrorForItsCaller` and `TestTheLongestForwardFitsAPacket`.

## Cost
With fewer than 11 shards a home, a page that could have 10,000 markets has fewer.
