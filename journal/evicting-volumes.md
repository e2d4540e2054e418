# Evicting volumes

**This stands.** After `keep_local` a replica reads a volume in full from its region's store, and puts a stub in its place. Old entries are then read from either store, in lanes of their own.
Its price: the stores become part of the ledger. With both down, old retries are undecided.

## The problem
Five years of volumes are 33 TB a copy. The [stores](stores.md) had them already, but nothing could read one there.

## What stays on the disk
| Option | |
| --- | --- |
| One number in the log: evicted through here. Not built | Nothing would say which hashes the store must have. A lost file would go unnoticed, and after a salvage the wrong one could be read |
| The volume's footer. Not built | It ties the node to one file's bytes, which differ with the version of zstd and with `volume_bytes` |
| A stub with the volume's first and last entries. Built first | Every check that joins one file to the next worked unchanged. But an entry can be 10 KB: with volumes of 40 KB, 38.6 bytes a bet stayed on the disk |
| **A stub: the summary, the epochs, and the registry's entries** | The summary's two hashes join it to its neighbours, and find its file. With the registry's entries, a node starts with no store |

## Rebuilds
The plan had the rebuilding node list its store, and fetch from the donor what that lacked. That was dropped before it was built. A store that was down for a minute would have made the node fetch
all of history onto a disk that was sized for 30 days, and a region that had lost its store would have had to upload and evict in the middle of its rebuild.

So **a rebuild copies whatever the donor has, stubs too, and never touches a store.** A region that was wiped with its store is then the same case as a store that has lost files: the replica serves through the
other region's, reports that it is no copy, and recalls, uploads and evicts 256 MiB at a time.

A replica may skip to an entry in the middle of an evicted volume. Its own log soon reaches that volume's last entry, whose hash proves the stub, so it adopts all of the stub with no read.

## Reading
| Option | |
| --- | --- |
| Every read may wait for a store. Not built | One that hung would fill the lanes of capped bets and new markets, and the node would step aside for a stuck disk |
| Fetch a whole volume on a miss. Not built | 170 MB for one retry |
| **Fail at once, and run again in another lane** | The index is searched twice. A caller that knows nothing of stores cannot wait for one |

A circuit breaker makes a hung store cost one time-out, and not one for each read. A miss fetches 8 KiB pages, or 256 KiB if it lies near the last.

## Repair
A recall is the task that packs and mends, reading through the stores. So it does not matter how the other region cut its volumes, and the result must have the stub's own summary.
If no store in reach has the volume, its stub becomes a hole, which peers fill at 256 KiB for each question. That suits a file, and is too slow for years of them.

## Salvage, and a changed configuration
Only released entries are evicted, and a salvage cuts nothing that a remaining disk has committed. A given-up history's files lead by their hashes to no entry of the log, and so are never opened.
A salvage that needs an evicted entry fails while no store gives it, and can be run again: that is not taken for rot.

A node with stubs and no store refuses to start. Taking them for holes would have let a rolling restart remove the last way to the volumes, one node at a time.
Nothing is evicted unless both regions have a store, since a region without one could be handed stubs.

## What the tests found
- **The index did not sync a new run's name,** since its loss cost only a short replay. After a power cut with both stores hung, replicas waited at entry 1. Eviction now syncs it first.
- A rebuild can leave a volume in pieces, before a later whole one. That had always stopped the replica's uploads for good, unnoticed since its neighbour took over. Now it never counted as a copy, at seed 1828. Such pieces are now joined.
- A listing had 5 s, so the first call to meet a hung store expired before the other was tried.

Two of three seeds run stores. A simulated store answers at once even when it hangs, so the referee checks instead that no read comes from a lane that bets need.
