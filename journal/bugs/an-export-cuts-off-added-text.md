# An export cut off added text, and spelt one id in two ways

**Mended.** After a kill in mid-write, the next run deleted what another program had added to the file. And a CSV file of `2920495c` would have gone on with `'-x` where it had `-x`.

## How it showed
Both were read in the code, and then shown by the tests below.

## Cause
The bookmark had only the length of the write that was under way, so anything within that length passed for half of it. The apostrophe was written whichever build had begun the file.

## Fix
The bookmark holds the write itself, compressed. Only its own bytes are cut off, or zeros in their place, which a loss of power can leave. A hash would not do, since a write can stop at any byte.
A file that was begun without apostrophes goes on without them.

## Test
`TestOnlyItsOwnHalfOfAWriteIsCutOff` and `TestAFileOfTheLastReleaseKeepsItsSpellingOfIds`.

## Cost
Each page is also written once in compressed form. We have not timed that. A write that an earlier release left unfinished is still judged by its length, once, since nothing else is known of it.
