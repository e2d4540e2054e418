# An export that went on in a new file after a kill had records twice

**Mended.** Whoever summed the files counted those bets twice.

## How it showed
An independent test of exports killed `export --follow` in a write, and began the next file `--after` the cursor in `FILE.cursor`, as the page said.

## Cause
A write is appended before the cursor moves, and only a later run on the same file cuts it off. Meanwhile the bookmark still offered its cursor.

## Fix
While a write is announced, the bookmark has no `cursor`. It keeps that under another name, which says to export to the file again.

Simply leaving it out would have an earlier release take the file for one at the beginning, and write every record again. So such a bookmark has no columns either, and that release refuses it as a newer one's.

## Test
`TestNoCursorIsOfferedWhileAWriteIsUnfinished`.

## Cost
After a kill, only this release or a later one can go on in that file. A program that watches the bookmark of a running export at times finds no cursor.
