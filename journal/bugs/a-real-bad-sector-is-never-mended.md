# A real bad sector was never mended, and the disk still counted as a copy

**Mended.** `status` said that every shard had every copy. An operator who then erased the other region's disk, as that allows, lost acknowledged bets.

## How it showed
A tester of the core found it with real nodes, on ext4 over a device with one bad block. The node only logged `cannot check the log` every 2 s. South was erased, and 342 of 1,200 acknowledged bets could no longer be read.

## Cause
Only EIO counted as damage, and that was all that our simulated disks gave. But [the scrubber reads directly](../../internal/storage/files/uncached_linux.go), and Linux then passes on the device's own word: ENODATA for a bad sector.
Any other error ended the scrubber's pass, and left the verdict of the last whole one standing.

## Fix
ENODATA, EILSEQ, EBADMSG and EUCLEAN are damage too, in the log, the index and the small files (`files.Unreadable`).
No list is sure to be whole. So while a segment cannot be checked for any other reason, the log does not count as verified. The scrubber tries that segment again, and not the whole log. `status` points to the node's log.
We counted time-outs as damage too, and undid that: a tester showed that passing ones at boot then needed `recover --accept-loss`.

## Test
`TestASectorIsHealedWhateverTheDeviceCallsItsFault` and `TestALogIsNoCopyWhileItCannotBeChecked`.

## Cost
A node whose scrubber meets a passing error, such as a lack of file descriptors, counts as no copy for 2 s.
