# Most voters of the log that was left had been removed

**Mended.** After both regions had lost their disks, `recover --accept-loss` had no effect, and `status` then said only to wait.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

The simulator's ruin plot, in about one seed of 3,000. Most of a shard's founders had been replaced and removed, and every log that was left was from before that.

## Cause

A recovery needed the votes of most of the voters that the log names, and could not change them.

## Fix

It [can now](the-longest-log-is-no-voters.md). Every bet since those swaps was lost with the disks, so a backup may still have more than a recovery can keep.

## Test

`TestALogWhoseVotersWereRemovedIsRecovered`.

## Cost

See the other page.
