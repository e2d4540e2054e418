# The referee took a disk's packed entries for empty

**Mended.** Only the checker was at fault.

## How it showed
`homeward sim --seed 17995899930374` fails at `88e2db18` with *disks hold only what was written*. A disk goes back to before its replica existed, and then forward to a later copy.

## Cause
`diskview` kept what it had last seen of that shard's volumes. It found no file changed, and so did not fill in the entries of a log that it had read anew.

## Fix
It forgets the volumes of a shard that the log lacks. The rule is unchanged.

## Test
`TestTheRefereeReadsVolumesAgainOnceADiskHasThemBack`.

## Cost
None.
