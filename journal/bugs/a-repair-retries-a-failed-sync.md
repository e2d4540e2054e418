# A repair tried a failed sync again

**Mended.** A node went on writing its log after a sync had failed, if that was in a roll which the healer or the scrub had asked for. No entry was seen to be lost.

## How it showed
By reading, and then in a test. It takes rot in the log, and a failed sync of the new segment, of its directory or of the old one's footer.
The repair tried again after a pause. If the rot was in the newest segment, the node took the failure for more damage, and restarted by itself.

## Cause
Only the log's own rolls made every failure final. For the others, that held [only for the manifest](failed-roll-kept-quiet.md).

## Fix
A failed sync in any roll ends all appends, and the node stops. A write that fails in a repair's roll still counts as a bad sector, which a restart can mend.

## Test
`TestAFailedSyncInARollForARepairStopsTheLog`.

## Cost
Such a node stays down until it is started again.
