# `books check` killed the owners of a cluster with many shards

**Mended.** With some hundreds of shards that had moved funded money, one `homeward books check` stopped a node in each region. Any token with the role `read` could do it.

## How it showed
An independent test placed 400,000 funded bets on 512 shards. The owner that was asked for its books died with `a frame is larger than peer.MaxPayload`. The command then tried the other region, and killed that too.

## Cause
A shard's books have an entry for every shard that it has traded with, so a cluster's grow with the square of its shards. A node answered for all of its shards in one frame, and `fitFrame` counted only entries of the log.
The stream's first message had no bound either.

## Fix
A stream asks for only as many shards' books at a time as are sure to fit a frame. `fitFrame` counts books too, since a node of the last release asks for all.
Once 2 MiB have gathered they are sent, with no cursor, so that a reader who is cut off begins again.

## Test
`TestTheBooksOfManyShardsFitTheirFramesAndMessages`, `TestANodeThatAsksForTooManyBooksGetsSome` and `TestBooksMayComeInPartsAndBeginAgain`.

## Cost
Beyond 160 shards the books take several round trips. A program that reads more than 2 MiB of books must join several messages.
