# `region empty` said that a region could be stopped when it could not

**Mended.** With the witness down it exited 0 with "may be stopped", and stopping the region stopped every shard.

## How it showed

Likewise with `stand_in_after = "never"`, or with a full disk in the majority that would remain.

## Cause

It looked only at who owned the shards.

## Fix

It ends by asking what "One more failure?" asks, for that region, and fails if any shard would stop. The region stays emptied.

## Test

`TestARegionMayNotBeStoppedWhileTheWitnessIsDown`.

## Cost

With `stand_in_after = "never"` it always exits 1, since that region is always needed.
