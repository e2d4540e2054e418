# A node stopped if a shard left it while a checkpoint waited

**Mended.** No release had it, and nothing was lost.

## How it showed
In one of 77,807 fresh seeds (9008078, at `ef7747f9`).

## Cause
A checkpoint reads its last entry, for a fingerprint. The replica had forgotten its history meanwhile, and the index took the failed read for a failed disk.

## Fix
The log says `ErrForgotten`, and the run goes without a fingerprint, as it does if the entry has rotted. A boot drops it, since it ends before the log starts.

## Test
`TestACheckpointOutlivesTheEntriesThatItsReplicaForgets`.

## Cost
None.
