# `status` advises a salvage for a moment, while only the witnesses know of a swap

**Open.** The shard elects an owner by itself, and nothing is lost.

## How it showed

In one fresh seed (11021634, at `dac741ee`), the witness was replaced while South was down, and North's disk then went back to before that. For at least 0.6 s `status` advised a restore or a salvage.
A quarter of a second later, everyone elected the new witness.

## Cause

Not traced. Both regions still took the old witness for a voter, and `status` may have judged by their account.

## Fix

None yet.

## Test

`TestStatusAdvisesNoSalvageWhileOnlyTheWitnessesKnowOfASwap`, which is expected to fail. It replays that seed, so a change to the simulator's dice needs a script in its place.

## Cost

An operator who acted on one look would halt the cluster needlessly, and by a restore would give up the bets since the backup.
