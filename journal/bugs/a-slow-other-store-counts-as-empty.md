# A salvage calls entries gone that the other region's store has

**Open.** The plan should say `not checked`.

## How it showed
An independent test of salvages left only South, whose store had lost three evicted volumes. North's store passed `verify`, but took 7 s to list.
The plan gave entries 1 to 117 as known to be gone. With a quick listing it gave none.

## Cause
`Shelf.Seek` returns only the error of the region's own store. A failed listing of the other counts as an empty one, which [an earlier fix](a-listing-misjudges-evicted-volumes.md) left as it was.

## Fix
None yet. To try: while a volume is unseen, return the error of any store, and have the plan name the store that was not listed.

## Test
`TestAVolumeIsNotCalledGoneWhileTheOtherStoreIsUnlisted`, which is expected to fail.

## Cost
An operator may give up a store that has the only copy.
