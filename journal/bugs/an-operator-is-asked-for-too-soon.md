# An operator is asked for although every voter could elect

**Open.** After every voter of a shard has restarted and one has lost its data, a replica can advise `homeward recover`, although an election by everyone is possible. No loss or wrong answer was seen.

## How it showed
In `homeward sim --seed 17995800001458`, on 2+2+3. It was one of about 45,000 fresh seeds.

## Cause
Not traced. We do not know whether the shard would have elected an owner by itself, since the run ends there.

## Fix
None.

## Test
`TestNoOperatorIsAskedForWhileEveryoneCouldElect` is expected to fail. It plays that seed, so a change of timing may hide the bug without mending it.

## Cost
None.
