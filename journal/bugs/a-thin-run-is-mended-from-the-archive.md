# A damaged thin run is mended from the archive, although a peer has a sound one

**Open.** No answer is wrong. The node leaves its shards to its peers meanwhile, which may be for hours, or for as long as no store answers.

## How it showed
It follows from the design of [the thin index](../thin-index.md).

## Cause
A run is made again from its entries, and a thin run's are in the stores. If the rot is in its state or its footer, the next start drops it and every later run too.

## Fix
None is built. An operator can erase the node, which then copies a peer's index.

| Idea | What stands in its way |
| --- | --- |
| Copy that one run from a peer | Each replica's index has its own salt and its own ends of runs, so no run of a peer's fits |
| Copy a peer's whole index | A ledger can be replaced only while its replica has skipped, with no search and no draft under way |
| Skip again, as an empty replica does | It would forget a log that may be a last copy |
| Write the footer and the state twice | It needs a new format, and does nothing for the pages, which are nearly all of the file |

## Test
`TestRotInAThinRunsFooterCostsNoReplayOfTheArchive`, which is expected to fail.

## Cost
None.
