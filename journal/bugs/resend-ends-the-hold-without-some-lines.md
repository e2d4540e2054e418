# `books resend` ended the hold without some of a file's lines

**Mended.** An excluded customer could bet, and a frozen one withdraw.

## How it showed
A file was sorted with its header, so its closes, exclusions and freezes came first. The command passed over them as a title, and exited 0. So it did with lines between two stray quotes, and with a file that had lost whole lines.

## Cause
The reader knew a row by its amount, or by having every column filled, and a stop has neither. Nothing said how many lines there should be.

## Fix
`--lines` is required, from the file's maker, and a refusal does not give the count away. The reader also knows a row by its kind, so it names such a line.

## Test
`TestAFileThatHasLostOrGainedWholeLinesIsRefused`, `TestAStopAboveTheHeaderOrInsideANoteIsRefused` and `TestResendSendsNothingWithoutTheRightCount`.

## Cost
Every caller must give the count. One that is taken from a damaged file proves nothing.
