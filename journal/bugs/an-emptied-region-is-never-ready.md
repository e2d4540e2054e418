# An emptied region took over, but none of its nodes was ready

**Mended.** Clients that go by readiness placed no bet until an operator returned the region.

## How it showed

An independent test of operators' tools. North was emptied and left running, and South then died. North owned every shard, but each call of the documented gRPC client ran out of time.

## Cause

A node in an emptied region said that it was not ready, whatever had become of the other region.

## Fix

It is ready while its region owns a shard, and no node of the other is alive and caught up. `status` still says meanwhile that the region is being emptied.

## Test

`TestAnEmptiedRegionIsReadyWhileTheOtherIsDead`.

## Cost

None.
