# A running export missed an early edit that kept its file's length

**Mended.** The next run always noticed, since the sum covers what the export wrote, and not what it finds. But a follower may run for months.

## How it showed
A list of the promises had it as untested. A test then changed the first of 500 lines, and the export wrote on.

## Cause
Each write checked only the length and the last 4 KiB.

## Fix
It remembers each file's time of modification, and reads the file whole if that has changed. At first it looked only before it announced a write. A review saw that an edit after that was hidden by the write's own time, so it now looks again just before it appends.

An edit during one of the export's own appends or their syncs, or one that puts the time back, is still left to the next run.

## Test
`TestAnEditFarFromTheEndStopsAnExportThatIsRunning` and `TestAnEditAfterAWriteIsAnnouncedStopsIt`.

## Cost
One more `fstat` for each check and each append. A `touch` costs one reading of the file.
