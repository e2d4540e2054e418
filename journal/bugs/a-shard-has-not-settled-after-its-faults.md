# A shard has not settled 10 s after the last fault

**Open.** No loss was seen.

## How it showed
In seed 4270110645 of the simulator, north-1 still owns a shard of South's 10 s after the last fault. south-1 follows it, and has every entry. It was not tried on real processes.

## Cause
Not traced.

## Fix
None yet.

## Test
`TestAShardWhoseHomeHasEveryEntrySettlesOnceFaultsEnd`, which is expected to fail.

## Cost
A fresh seed of this kind fails CI.
