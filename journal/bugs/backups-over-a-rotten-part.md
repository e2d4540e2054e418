# Backups over a rotten part succeeded, and none could be restored

**Mended.** The cluster still had the records at each of those runs.

## How it showed
An independent test flipped one bit in the first part. The next run said that the folder held every record.

## Cause
A run compared only the sizes of the earlier parts.

## Fix
A run holds the earlier parts to their checksums, and fails at a bad one. It reads up to 8 GiB of them, the next run goes on from there, and each says how much it did not read. Reading all of five years would put hours between two runs.

A restore can now also join a rotten backup to any other copy, or keep all before the rot.

## Test
`TestRunsReadTheEarlierPartsInTurnAndStopAtOneThatHasRotted` and `TestTwoRottenBackupsAreRestoredTogether`.

## Cost
Each run reads up to 8 GiB more. In a larger folder, rot is found only when its turn comes.
