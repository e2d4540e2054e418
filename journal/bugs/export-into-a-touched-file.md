# An export wrote on in a file that another program had touched

**Mended.** A rotated file gained NUL bytes or missed records, and the export exited 0. A file that had been replaced or added to was cut, with no word.

## How it showed

The file of a following export was copied and truncated, as `logrotate` does. The next record was written at the old offset, after a hole.
The length was then right again, so later runs found nothing wrong.

## Cause

The export looked at its file once, when it started, and only at whether it was too short. It then wrote through one descriptor, wherever the file had gone.
Whatever lay beyond the bookmark was taken for half a write.

## Fix

The bookmark describes the file: its length, a hash of its last 4 KiB, and the length of a write that is under way. Each write opens the file by name, appends,
and holds the file to the bookmark before and after. Only an announced write is ever cut off.

We did not follow a rotation into the new file. A copy and a truncation can lose what is written between them, and the export could not know.
Nor did we compare inodes, since a file that is copied to another machine must carry on.

## Test

`TestAFileThatAnotherProgramHasTouchedIsLeftAsItIsUntilItIsPutBack` and `TestTheCursorStaysIfAFileIsTouchedDuringAWrite`.

## Cost

Each write saves the bookmark twice. An edit that keeps the length and lies before the last 4 KiB goes unnoticed.
Text that was added after a crash in mid-write [was cut off with it](an-export-cuts-off-added-text.md), until later.
