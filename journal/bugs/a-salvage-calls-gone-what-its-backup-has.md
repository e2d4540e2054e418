# A salvage calls entries gone that its backup has

**Open.** No loss was seen.

## How it showed
An independent test of salvages lost North, the witness and both stores, after volumes had been evicted. `salvage --from` listed those entries as gone, and exited 1 with no shard owned, in three runs of three.
With `mend` run first on the same backup, nothing was gone and it exited 0. A later `mend` took every entry, but `status` then asked for `recover`.

## Cause
By the code, `operate.Salvage` asks only the nodes for evicted entries. It reads `--from` only for the logs' tails.

## Fix
None yet. To try: lend the backup to the holes before planning, as `mend` does.

## Test
`TestASalvageCallsNothingGoneThatItsBackupHas`, which is expected to fail.

## Cost
Shards stay stopped although every entry exists.
