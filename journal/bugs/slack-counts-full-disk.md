# `status` counted on a voter whose disk was full

**Mended.** With the witness's disk full it said that no one node or site would stop any shard, when the loss of either region would have stopped them all.

## How it showed

Under "One more failure?".

## Cause

It asked only whether a majority could elect an owner. A full disk still votes, but takes no bets.

## Fix

Such voters are left out.

## Test

`TestWhatOneMoreFailureWouldStop`.

## Cost

None.
