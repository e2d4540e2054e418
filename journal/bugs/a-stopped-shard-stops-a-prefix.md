# One stopped shard kept a whole match from being suspended

**Mended.** `suspend --prefix` changed nothing, and said so, while the match's markets in every other shard took bets.

## How it showed
An independent test of stops saw it once, with a shard that had no owner.

## Cause
It listed every market before it sent anything, and a list fails if any shard does.

## Fix
It suspends, or closes, what it can list, and then lists the rest again in each region in turn. If its time runs out it names the shards, and exits 1.

## Test
`TestAStoppedShardHoldsUpNoOtherShardsSuspensionByPrefix`.

## Cost
The first list still waits up to 2 s for the silent shard.
