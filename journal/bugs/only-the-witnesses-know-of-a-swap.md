# `status` advises a salvage for a moment, while only the witnesses know of a swap

**Mended.** The shard elected an owner by itself, and nothing was lost.

## How it showed

In one fresh seed (11021634, at `dac741ee`), the witness was replaced while South was down, and North's disk then went back to before that. For at least 0.6 s `status` advised a restore or a salvage.
A quarter of a second later, everyone elected the new witness.

## Cause

Both regions still took the old witness for a voter. None of the voters that they knew had all that the new witness had committed, so they asked for a salvage.
A replica leaves that verdict to a peer that knows of later voters, but it counted only peers in a region.

## Fix

It also counts a witness that placement wants, and that it does not know as a voter.

## Test

`TestStatusAdvisesNoSalvageWhileOnlyTheWitnessesKnowOfASwap`. It used to replay that seed, which other changes have redrawn. It now tells the story itself, and fails without the fix.

## Cost

None.
