# Shards that could not answer held up the emergency stop of sound ones

**Mended.** Their markets took bets for 20 s longer. Nothing was lost.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed

A tester of the clients killed two of South's three nodes, with `stand_in_after = "never"` and 200,000 markets. A third of the shards kept an owner that could release nothing.
A market on a sound shard took bets for 22 s after `market suspend --all` began.

## Cause

A page of the list waits for every shard of a home. A shard with no owner is refused at once, but an owner with an unreleased entry holds a list for 2 s. Each page asked it again.

## Fix

`ListMarkets` takes `skip`: shards to name as unreachable without asking them. The SDK gives it those that a slow page named, for the rest of that pass.
No market can be missed by it. One page without a shard already meant that the pass did not count for that shard, and the next pass asks them all.

A shorter wait would not do: a shard that is only slow would never be listed.

## Test

`TestAShardThatCannotAnswerHoldsUpOnePageAndIsNotMissed`.

## Cost

Such shards still hold up one page in each home, for 2 s. A node of an earlier release ignores `skip`.
