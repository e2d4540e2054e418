# A node that lost its stubs filled its disk for good

**Mended.** It fetched all of their history again, and evicted none of it until it had the whole.

## How it showed

An independent test of storage deleted all but the newest of a shard's stubs, on a disk that was smaller than the evicted history. The node wrote volumes until it had no room, and stayed full and damaged.

## Cause

The shelf would not list its volumes while any was missing, and the archiver ended its round at that error. Mending may use the reserve, so nothing stopped it sooner.

## Fix

The archiver evicts the volumes before a gap. In a gap among stubs, mending leaves the reserve alone while the last volume that it wrote has yet to be evicted.

## Test

`TestANodeThatHasLostItsStubsEvictsAsItMends`, in the simulator.

## Cost

None. Such a node still reads all of that history once, so emptying it is quicker.
