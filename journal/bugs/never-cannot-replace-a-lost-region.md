# Without stand-ins, a lost region cannot be replaced at other addresses

**Open.** Every shard stays stopped, although a new node runs.

## How it showed

An independent test of operators' tools lost North with `stand_in_after = "never"`. `node add` failed each time, and `status` said only to bring North back.

## Cause

A change to the registry is an ordinary record, so it waits for the region that it would replace.

## Fix

We tried letting the witness stand in for the registry's shard, whatever the setting. The test then passed. But that shard has markets too, so their bets lost what `"never"` promises, and the simulator's eighth seed failed "the witness stands in only when it may". We took it out again.

The witness could stand in for a change of nodes alone. But a shard releases its entries in order, so that would release any bet ahead of the change. The registry needs a shard of its own, or a change of nodes must take effect before it is released. Either needs Spin first.

## Test

`TestALostRegionIsReplacedElsewhereWithoutStandIns`, which is expected to fail.

## Cost

No bet is taken meanwhile. With one node a region, one lost machine is enough.
