# An index from another history is believed beside a hole, if no epoch tells them apart

**Open.** The node then has the other history's keys and totals for that entry. So it may misstate a market, or miss a key and decide it again.

## How it showed

In a test of the index. No fault of a disk does it alone. It takes a log from one history, an index from another that ends just after they part, and rot in every entry in which they differ.
The run must also end before protocol 10 came into force, or come from [a second ledger of the same epochs](ledgers-of-the-same-epochs.md).

## Cause

A run that ends in a hole is held against the entries before it, and [against its epoch](an-index-that-differs-in-a-hole.md). An old run records none, and a second ledger has the same.

## Fix

None. The run and the log agree in all that can be read of both, just as they do when they belong together. To drop every such run was tried, and
[stops a shard whose entry has rotted in every copy](a-restart-replays-a-hole.md), which takes no mistake of an operator's. Once the hole is healed, the node's next start compares the entry itself, if the run has its fingerprint and has not been merged.

Never put a data directory together from two. If you have, stop the node and erase its index, which it builds again from the log.

## Test

`TestARunThatNoEpochBetraysIsDroppedIfItDiffersInAHole`, which is expected to fail.

## Cost

None.
