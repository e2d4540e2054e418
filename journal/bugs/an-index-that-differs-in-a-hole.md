# An index from another history is believed, if it differs only in a rotten entry

**Open.** The node then has the other history's keys and totals for that entry. So it may misstate a market, or miss a key and decide it again.

## How it showed
In a test of the index. No fault of a disk does it alone: it takes a log from one side of a recovery, an index from the other that ends just after they part, and rot in every entry in which they differ.

## Cause
A run's fingerprint is of its last entry. If that has rotted, the run is [held against the entries before it](a-restart-replays-a-hole.md), and here those agree. It is not checked again when the hole is filled.

## Fix
None yet. To drop every such run, as was done before, stops a shard whose entry has rotted in every copy, and that takes no mistake of an operator's.
The two histories do differ in the entry's epoch, but a run does not record that. It would take a new format of the index.
Never put a data directory together from two. If you have, stop the node and erase its index, which it builds again from the log.

## Test
`TestARunIsDroppedIfItDiffersFromTheLogOnlyInAHole`, which is expected to fail.

## Cost
None.
