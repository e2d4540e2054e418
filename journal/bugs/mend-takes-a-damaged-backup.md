# `mend` wrote a damaged backup's bytes into every replica

**Mended.** No release had it.

## How it showed
An outside test rotted an entry from before the hash chain on every disk, and changed one byte of the backup. `mend` said that all was well. An answered bet then had another id, and its retry was accepted again.

## Cause
Such an entry has no hash, so only the checksum at the end of its part proves it. `mend` stopped reading at the last hole.

## Fix
A reader that has had enough is still taken to the end of the part. Entries from before the chain are sent only if the first reading ended well, and the second reading sends nothing that differs from the first.

## Test
`TestADamagedFolderOfAnEarlierReleaseLendsNothing`, `TestNothingIsSentThatTheFirstReadingDidNotFind`.

## Cost
It reads the rest of one part.
