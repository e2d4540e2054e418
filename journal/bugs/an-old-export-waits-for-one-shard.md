# One shard with no owner stopped an old export for every shard

**Mended.** `export --follow` wrote nothing, and said nothing, until every shard had an owner. Nothing was lost, and no release did this.

## How it showed

A tester of [the fix for old exports](an-old-export-crosses-ledgers.md) found it. A file from an earlier release had its first run under protocol 10 while three nodes of seven were dead.
Bets were acknowledged on a sound shard, and none was exported in 35 s.

## Cause

The export compared its newest record of every shard with that shard's owner before it wrote anything.

## Fix

With `--follow`, a replica's word that it has the record will do if the owner does not answer. A shard of which neither answers is asked again every 30 s, or at once if the feed gives a record of it.
The other shards go on meanwhile. The cursor keeps its old form until all have been compared, so a run that is killed compares again.

## Test

`TestAShardWithNoOwnerHoldsUpNoOtherInAnExportWithAnOldCursor`, in `internal/ops/export`.

## Cost

Until then the export pauses for up to 4 s in every 30. If only the shard that cannot be read is of another ledger, the export is refused once that answers, and has the others' new records by then. So it is with any cursor.
