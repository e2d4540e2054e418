# Most voters of the log that is left were removed

**Open.** After both regions have lost their disks, `recover --accept-loss` has no effect, and `status` then says only to wait. Restore a backup.

## How it showed

The simulator's ruin plot, in about one seed of 3,000. Most of a shard's founders had been replaced and removed, and every log that was left was from before that.

## Cause

A recovery needs the votes of most of the voters that the log names, and cannot change them.

## Fix

None yet. It needs the same recovery that changes the members as [the-longest-log-is-no-voters](the-longest-log-is-no-voters.md).

## Test

`TestALogWhoseVotersWereRemovedIsRecovered`, which is expected to fail.

## Cost

Every bet since those swaps was lost with the disks, so a backup has more than a recovery could keep.
