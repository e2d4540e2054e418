# A stopped shard held up its token's batches for other shards

**Mended.** Markets took bets for seconds while their suspension waited. No release had this.

## How it showed
An independent test of [the turns of batches](../places-and-turns.md) kept 32 calls of 1,000 suspensions open for a shard with no owner. The same token's suspension of two markets on a sound shard then took over 4 s.

## Cause
Changes for a stopped shard kept their room in the token's line, and their places, for the 2 s that they wait. Each 10,000 of them added that much to every batch behind them.

## Fix
They are parked, as bets are. They leave the line as they are submitted, and have 12,288 places apart from the others. Beyond that they are `unavailable` at once.

A line for each shard would not have done: a batch for a prefix has markets in every shard, and would have waited for the stopped one.

## Test
`TestBatchesForAStoppedShardHoldUpNoneForAnother` (`internal/server/gateway`) and `TestChangesForAStoppedShardTakeNoPlaceFromTheOthers` (`internal/core/credit`).

## Cost
A token may have twice as many changes open at a node. Those that were already in when their shard stopped still keep their room, for up to 2 s.
