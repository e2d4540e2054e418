# Through a pool, the export wrote into another schema

**Mended.** Behind PgBouncer, pooling by transaction, a record could land in another export's schema with no error. Other clients of the pool lost sight of their own tables.

## How it showed

One export followed the feed into `homeward`, and a second ran once into `other` through the same pool. The next bet's row went to `other`.
Once the pool had replaced its connection, the first export failed for want of `feed_cursor`.

## Cause

The export set `search_path` and a timeout once, for its session, and by default prepared named statements there. Such a pool lends a session for one transaction only.

## Fix

Nothing outlives a transaction. The message that begins each one sets, for it alone, the schema, the timeout, the isolation and that it may write.
`pg_temp` is named last in the path, or another client's temporary `records` would come first. No statement has a name.

## Test

`TestThroughAPoolAnExportNeitherLeavesNorNeedsAnythingInItsSession` runs two exports and another client through one session of a real PgBouncer.

## Cost

Each write parses its few statements again, and asks for the columns of its two tables.
