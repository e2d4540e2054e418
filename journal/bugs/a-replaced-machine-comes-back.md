# A replaced machine that came back let both regions accept one key

**Mended.** Its peers now refuse it, and it stops.

## How it showed

An independent test of operators' mistakes. The witness dropped off the network and was replaced, but never stopped. It came back while the regions were cut apart. North reached the old witness and South the new one, and each accepted the same key with another stake.

## Cause

A node took frames from any boot of a peer, in any order. The old process had been vouched for long ago, so it counted as a voter at once.

## Fix

A node that has exchanged heartbeats with a later boot of a peer refuses the earlier ones, and saves the last 64. From protocol 13 it also tells such a process, which stops, and passes the list to a peer on a new disk. A replaced machine that restarts is told that its disk is old, and must be vouched for. [The options](../remembering-peers.md).

A node that never met the replacement, or whose own disk was put back to before that, cannot know. Two copies that both keep restarting at one address displace each other, so the old one must still be stopped.

## Test

`TestAReplacedMachineThatComesBackIsRefused` and the others in `core/node/boots_test.go`, and `model/twice.pml`. The simulator's referee now lets a node drop the frames of a process that has ended, and still fails any run in which one that is running is refused.

## Cost

One comparison for each frame.
