# A salvage calls entries gone that the other region's store has

**Mended.** No release had this. An operator might have given up the store with the only copy.

## How it showed
An independent test of salvages left only South, whose store had lost three evicted volumes. North's store passed `verify`, but took 7 s to list.
The plan gave entries 1 to 117 as known to be gone. With a quick listing it gave none.

## Cause
`Shelf.Seek` returns only the error of the region's own store. A failed listing of the other counts as an empty one, which [an earlier fix](a-listing-misjudges-evicted-volumes.md) left as it was.

Three more steps turned "cannot tell" into "gone". A store that was not mounted listed nothing, and gave no error. One node's miss outranked another's failed listing.
And once a node had made a hole of a volume that it missed, the plan called its entries rotted, whatever the listings said.

## Fix
The plan says `not checked` if any node that sought a volume could not list either store, or saw no volume of that shard in it. Reads already had that rule, as `volume.ErrAway`.
`mend` still waits only for a node's own store to answer: it is most needed when the other region is gone.

## Test
`TestAVolumeIsNotCalledGoneWhileTheOtherStoreIsUnlisted`, `TestEntriesAreNotGoneWhileAnyNodeCannotSeeIntoAStore`, and on real processes `TestASalvageTellsOfEvictedEntriesThatNoNodeCanGet`.

## Cost
Beside a store that has really been destroyed, lost entries are only `not checked`. The plan says what follows if they are gone.
