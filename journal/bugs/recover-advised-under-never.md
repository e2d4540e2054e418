# `status` advised a `recover` that could not help

**Mended.** With `stand_in_after = "never"` and a region dead, it advised `recover`, which changed nothing, and the pages then had one of the only two copies erased.

## How it showed

The command went ahead, and after 30 s said that every shard was still stopped.

## Cause

The advice took "no majority that could take bets" for "no election is possible". Here the shards have owners, and wait for the other region.

## Fix

`status` says that recovery cannot help, and `recover` refuses. [No page has those disks erased](recover-ignores-damage.md) any more.

## Test

`TestRecoveryIsNeitherAdvisedNorRunWhileBetsWaitForBothRegions`.

## Cost

None.
