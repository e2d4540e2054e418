# An export or a backup that was slower than the bets never ended

**Mended.** Nothing was lost or repeated.

## How it showed

A tester of the clients piped `homeward export` into a reader of 6,000 records a second, while 8,000 bets a second came. It had all that came before it after 82 s,
and 70 s later it was still running, and falling further behind.

## Cause

Only the stream knew where it was to end. A node cuts a stream that is not read for 10 s, and the next one asked the owners for a new end.

## Fix

A stream that does not follow sends its end once, and the SDK gives that to the next. The new stream still asks every owner. It keeps a shard's earlier end only if that is in
the owner's era, and so on the same log. After a recovery it takes the new end, which is sure to cover all that remains. It checks the cursor of a shard that has
reached its earlier end, but sends no more of it.

## Test

`TestAReaderThatIsSlowerThanTheBetsEndsWithAllThatCameBeforeIt` and `TestAStreamKeepsAnEarlierEndUnlessARecoveryCameBetween`.

## Cost

One more field in each request and response. A node of an earlier release ignores it, and with over a thousand shards it may not fit beside the cursor.
A slow reader's streams are still cut, and the export says so each time.
