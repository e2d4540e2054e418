# `recover` and `status` overlooked the witness's entries

**Mended.** The command said "the remaining log ends at entry 0", and `status` said to restore a backup, while the witness held every entry.

## How it showed

With real processes. South had set its log aside and North was dead. The witness had trimmed nothing, and `--accept-loss` then kept all of it. An operator who believed either would have restored a backup, and lost the bets since.

## Cause

Both counted only the logs in the regions.

## Fix

They count the entries of a witness that has its data, if a voter in a region has all that it has trimmed.

## Test

`TestRecoverCountsTheEntriesThatOnlyTheWitnessHas`. The simulator now holds every recovery to a figure that includes the witness's committed entries.

## Cost

None.
