# Three limits of storage that stay

2027-01-09. This stands.

- **Decision:** a volume that every copy has lost, a mount inside `data_dir`, and the stop in the upgrade from `ccb1f64` are limits, and get no further fix.
- **The reason:** the first and the last have none, and the second is a refusal that prevents a loss. None gives a wrong answer.
- **Price:** an operator needs a backup, one file system for each node, and one stop of a few seconds.

## Both stores lose an evicted volume

A node evicts a volume only once it has read all of it back from its region's store. If both stores then lose it, and no backup has it, its bytes exist nowhere. The stub has their hash, which cannot give them back.

| Option | Built | Why |
| --- | --- | --- |
| Repair either store from the other, or from a peer's disk | Yes | Both must lose it before either loss is noticed |
| Take it from a backup, or from pieces that have not expired | Yes, by `mend` | That [looks for itself](bugs/an-unmissed-volume-goes-unmentioned.md), and fails if it cannot tell |
| Evict nothing | Yes, as `keep_local = "forever"` | The disks then grow without bound, so it cannot be the default |
| Evict only what a backup has too | No | Three losses would do what two do now, and a backup that stops would fill every disk |
| Take the lost keys for unused | No | A retry would be charged twice. They stay undecided |

## A mount inside `data_dir`

A repair moves files between folders by renaming them. That is atomic, and needs no room, but only within one file system. Across two it must copy, and a disk that is being repaired may be full.
So a node that allowed such a mount would work until the day that it had to mend itself. It [refuses at its start](bugs/descriptors-and-volumes.md), and says what to move. To spread a node over several volumes would be a new feature.

## The upgrade from `ccb1f64`

That program is released, and cannot be taught to read what later ones write, so only a backup can lead back to it. A rolling upgrade from it would need the gates that [one stop](one-stop.md) removed, for the reasons given there.

The rolling upgrade was once tested only from a stand-in. `TestTheLastReleaseIsUpgradedNodeByNodeUnderAFundedLoad` now builds the real `2920495c`.

## When to decide again

If one cause, such as a lifecycle rule, is seen to empty both stores, eviction should require Object Lock.
