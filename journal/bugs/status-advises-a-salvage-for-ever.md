# `status` can go on advising a salvage

**Open.** No loss was seen.

## How it showed
Seed 53300173 of the simulator ends with a shard that has no owner, although its operator did as `status` said. That still calls south-1 of another generation, and advises a salvage without South. It was not tried on real processes.

## Cause
Not traced.

## Fix
None yet.

## Test
`TestStatusDoesNotAdviseTheSameSalvageForEver`, which is expected to fail.

## Cost
A shard stays stopped.
