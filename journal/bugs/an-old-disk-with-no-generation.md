# An old disk with no generation stopped its shards, and no cure was offered

**Mended.** No release had it, and nothing was lost.

## How it showed
In seed 9020300, at `ef7747f9`, a repair took the witness back to before it had joined, while South waited to be vouched for. North and South stood for elections by everyone, for ever.

## Cause
Its peers told the empty disk that it was only old. An old disk counts in an election by everyone, but a node with no generation casts no vote.

## Fix
Such a node goes on saying that it has lost its data. `status` then asks for `recover`.

## Test
The script `an-old-disk-with-no-generation`.

## Cost
None.
