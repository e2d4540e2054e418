# Without stand-ins, a lost region cannot be replaced at other addresses

**Open.** Every shard stays stopped, although a new node runs.

## How it showed

An independent test of operators' tools lost North with `stand_in_after = "never"`. `node add` failed each time, and `status` said only to bring North back.

## Cause

A change to the registry is an ordinary record, so it waits for the region that it would replace.

## Fix

None has been tried. The witness could stand in for a change of nodes alone. That changes what commits, which needs Spin first.

## Test

`TestALostRegionIsReplacedElsewhereWithoutStandIns`, which is expected to fail.

## Cost

No bet is taken meanwhile. With one node a region, one lost machine is enough.
