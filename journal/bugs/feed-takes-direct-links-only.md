# The feed took direct links only

**Mended.** `backup` and `export` failed after 30 s during cuts that bets went round, just when the cluster was one failure from stopping.

## How it showed

With the regions cut apart, and the witness cut from one node, every shard took bets. Both commands said that an owner did not answer in time, at every node that they tried.

## Cause

A node knows of an owner that it hears only by way of a third node, and the feed asks the owner where a shard ends. But the feed's frames bypass the node, and went straight to the cut link.

## Fix

They take the path that the node has chosen for its own frames. A relay passes them on directly, so there are no loops. A node that is two relays from some owner still
cannot serve the feed, and its reader tries another.

## Test

`TestBackupAndExportGoRoundCutsAsBetsDo`.

## Cost

Two new frames, behind protocol version 8. During a cut, a reader that is catching up shares the relay's links with bets, as one that read through the witness did already.
