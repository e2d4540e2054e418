# A salvage called entries gone that its backup had

**Mended.** With `--yes`, it also gave up entries that nothing could supply, although nobody had named them.

## How it showed
An independent test of salvages lost North, the witness and both stores, after volumes had been evicted. `salvage --from` listed those entries as gone, and exited 1 with no shard owned, in three runs of three.
With `mend` run first on the same backup, nothing was gone and it exited 0.

## Cause
`operate.Salvage` read `--from` only for the logs' tails. Holes inside a log were only printed in the plan, which `--yes` accepts unread. `recover` likewise only printed that it had read no store.

## Fix
A salvage first mends the remaining nodes, from `--from` and the stores, and waits until they have written the copies. A failed mend is only reported, or an interrupted salvage could not be finished.
What is left is a doubt like any other, with a name such as `north/0:41-57`. A name covers any part of its range, since a later run may mend some. A hole that has grown needs a new name.

Evicted entries that no node could check need a name too. Our first rule had no exception, and refused an operator who had just given up both stores, which says the same. To give up one store does not.
Nor does it with `--from`. A node that cannot list its own store makes no holes, so it takes nothing from a backup, and the refusal asks for an empty store. With both stores emptied, every bet was exported after the salvage.
We did not count such entries as safe for being in the command's own listing of a store: a volume that is cut short is listed too.

`recover` refuses if the cluster has stores and it could compare none, until `--give-up` names them. One store is enough, since the lost region's is often lost with it.

## Test
`TestASalvageCallsNothingGoneThatItsBackupHas`, `TestASalvageGivesUpEvictedEntriesOnlyByName`, `TestASalvageMendsRotFromItsBackupOrGivesItUpByName` and `TestARecoveryThatCanReadNoStoreNeedsTheirNames`.

## Cost
With `--from`, a salvage lists the stores once more, and waits at least 20 s if a node already misses volumes. A mend stays done even if the plan is refused. A store that is only slow can cost a second run, with one more flag.
