# A piped export skipped records when its reader died

**Mended.** `f1015449` and every earlier build had this.

## How it showed
`export --follow` was piped into a publisher, which sent three of 51 records and was killed. Going on from the last cursor on standard error, as the manual said, left out the rest.

## Cause
A write to a pipe succeeds once the kernel has the bytes. The cursor went round the pipe, on standard error, and so overtook the records. The one at the end of a clean run did the same.

Two others were of this kind. With the output redirected to a file, the cursor was printed before any sync. With `--from-now --follow`, the first cursor could come after the first records, so an export that died between them began again at a later present.

## Fix
No cursor leaves the export ahead of its lines. With `--cursors` it is the last field of each line. Standard error has one only after a sync of the file, in the same stream as the lines, or before any line. [The choice](../cursors-in-a-pipe.md).

`--from-now --follow` first saves or prints the cursor of the present, for a file too.

A second test ran `export 2>&1` into a slow reader, and all five cursors landed inside a record's line, which spoilt both. Each write is now of whole lines, and small enough for a pipe to take at once.

## Test
`TestAPublisherThatKeepsDyingPublishesEachLineOnce`, `TestNoCursorIsToldThatCouldBeAheadOfAReader`, `TestAReaderThatDiesAtAnyLineGoesOnWithNoGapOrRepeat`, `TestTheCursorOfALineThatWasGivenUpIsRefused`, `TestNothingThatSharesAPipeLandsInsideALine` and `TestAReaderFromNowHasACursorBeforeItsFirstLine`.

## Cost
A script that piped an export and took the cursor from standard error must change.
