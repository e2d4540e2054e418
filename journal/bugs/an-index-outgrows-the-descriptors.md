# An index outgrows the limit on open files

**Open.** A node whose limit is too low for its index stops, says why, and tries again. No record is lost.

## How it showed
It was left over from [the tests of low limits](descriptors-and-volumes.md). The manual asks for at least 4,096, and the systemd unit sets 262,144.

## Cause
The index keeps every run open, and each shard has a few for each tier.

## Fix
None. We tried opening a run for each read, as the shelf does with volumes. `TestAReaderOutlivesAMergeAndNotTheStore` then failed: a search may go on reading a run that a merge has deleted, and only its descriptor keeps that file.
Worse, the failed open was taken for damage, and a lack of descriptors would be too. So a shortage would have had sound runs rebuilt from the log.

A cure must put off deleting a run until its last reader has left, although a rebuilt run takes the same name. And each reader of a run needs a third answer beside data and damage.
We did not try mapping the runs into memory. That needs no descriptor, but makes a bad sector a signal.

## Test
`TestAnIndexOpensWithMoreRunsThanDescriptors` is expected to fail.

## Cost
None.
