# A node whose disk had hung held its calls for 2 s

**Mended.** It now answers them as undecided as soon as it counts its disk as hung.

## How it showed

A review of changed tests. A bet sent to an owner whose disk hangs was once required within 2 s. That failed 12 dice of 32, and the limit had been raised to 2.6 s.

## Cause

The node stepped down after 1.2 s, and another took over. But it could apply nothing, so its calls waited until they expired.

## Fix

`freeCallsIfHung`, in `core/shard/stall.go`.

## Test

`TestAHungOwnerGivesWayInTimeForAClientThatDoesNotHedge`, with its limit of 2 s put back.

## Cost

If the disk moves again within those 2 s, a client has had to send its bet once more.
