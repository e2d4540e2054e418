# The backup from before an upgrade lost its way back, and could mend nothing

**Mended.** The upgrade's steps call for that backup.

## How it showed
In an independent test of upgrades, the next run replaced the only manifest with one that the earlier release refuses. Before such a run, `mend` called the folder another history.

## Cause
The manifest was replaced in place. A folder of `ccb1f64` has batches with no indexes, and `mend` numbered them from 1.

## Fix
The first run of a newer protocol keeps the manifest as `manifest-before-protocol-N.json`.

For `mend`, each node gives the sums of the batches next to its hole. Those that the folder has between them are the hole's, if they fill it exactly. A hole that includes an election cannot be mended so, since the folder never had that entry.

## Test
`TestTheManifestOfAnEarlierReleaseIsKept` and `TestAFolderThatWasNeverCompletedLendsTheBatchesBetweenAHolesFlanks`.

## Cost
One small file for each upgrade.
