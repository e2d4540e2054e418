# Before a salvage, `mend` missed a lost volume and exited 0

**Mended.** It left two short windows, which [a later fix](an-unmissed-volume-goes-unmentioned.md) closed.

## How it showed
An independent test took a volume from both stores, wiped North and the witness, and restarted South. After 45 s `mend` found nothing to do, and the salvage's plan listed nothing as gone.

## Cause
A replica that restarts into a stopped shard has no horizon, and the archiver took it for one with no vote. So it reported nothing of its store, and left the repair to another replica for 45 s.

## Fix
Such a voter reports what its store lacks, and keeps its turn to repair that. It still writes no receipt.

## Test
`TestANodeThatRestartsIntoAStoppedShardReportsALostVolume`, and the case "before a salvage" of `TestABackupBringsBackARunOfVolumesThatBothStoresHaveLost`.

## Cost
`mend` waits for these nodes' rounds too.
