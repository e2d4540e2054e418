# A replaced machine that came back let both regions accept one key

**Mended.** Its peers now refuse it, and it takes no part.

## How it showed

An independent test of operators' mistakes. The witness dropped off the network and was replaced, but never stopped. It came back while the regions were cut apart. North reached the old witness and South the new one, and each accepted the same key with another stake.

## Cause

A node took frames from any boot of a peer, in any order. The old process had been vouched for long ago, so it counted as a voter at once.

## Fix

[Boots have an order](../an-order-of-boots.md), and a node refuses any before the newest that it knows. The rest of this section is about the lists that came before.

A node that has exchanged heartbeats with a later boot of a peer refuses the earlier ones, and saves them. From protocol 13 it also tells such a process, which stops, and tells its other peers. A replaced machine that restarts is told that its disk is old, and must be vouched for. [The options](../remembering-peers.md).

Independent tests forked the ledger after each of the first three fixes:

| The fix | The fork |
| --- | --- |
| Pass the list of ended boots to empty disks | Through a disk that had been put back |
| Pass it to every peer that starts | An old disk's list pushed the replaced machine out of a sound node's, which holds 64 |
| Order two lists by a boot that they share | With lists that shared none |

The cause was one bounded list for things of unequal worth. By reading, 65 restarts of the replacement would have done the same. There are now four lists: for what a node saw and for what it was told,
and in each for plain restarts and for boots whose successor is on another disk. None pushes anything out of another. Adding hearsay to the model showed one more fork, through a node that was cut off during the old machine's last boot and never restarted.
So every peer is told of replaced machines at once, whenever it is back in touch, and every 5 s.

A machine that had rebooted while out of touch was a boot that nobody knew, so it passed for the latest, and its replacement exited. An unknown boot on a replaced disk is now told when the replacement last ran, and stops if it was already running then.
If it began later, the operator may have put that disk back on purpose, and it takes over.
The first build of this stopped a sound node in the simulator's seed 1432, where a peer's clock had frozen. So a node that doubts its clock says nothing.

Three limits remained. A node that has neither met the replacement nor been told cannot know. A copy of a running machine that had made no write since looks like a restart, so its original [is forgotten](a-cloned-machine-is-forgotten.md) after 64 more. And an old machine that is started again once it has stopped [displaces its replacement](a-supervised-old-machine-stops-its-replacement.md). So the old machine must still be stopped.

## Test

Those in `core/node/boots_test.go` and `server/host/twins_test.go`, and `model/twice.pml`.

## Cost

One comparison for each frame.
