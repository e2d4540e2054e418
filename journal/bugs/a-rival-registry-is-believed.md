# A rival copy of the registry brought back a revoked token

**Mended.** A node that returned with [a copy of the registry that was given up](a-given-up-registry-returns.md) took the tokens in it, and could write them into the log.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, each region goes on without the other, and a token is revoked in one. It came back in four ways:

- A node of the other region returned, and took the token until a note reached it. A change through it in that moment gave the token to every node.
- Such a node heard its peers, but could not read the log. Their stamps were older, so they renewed its lease for ever, and `token revoke` succeeded all the same.
- The revocation was from before both recoveries. No era then showed that the copies had parted, so every node took the other.
- A later recovery was left with both copies. It kept the one with the newer stamp, and so undid the other's revocations, removals and upgrade.

## Cause
Stamps were compared across eras, where they prove nothing. And a copy did not say which tokens it had revoked, so two could be neither told apart nor merged.

## Fix
- A copy keeps a tombstone for each of the last 512 tokens that were revoked. Two copies are rivals if the newer lacks the older's era, one of its revocations or removals, or its protocol.
- A node that meets a rival reads the log, and takes what that has. It never writes again a copy that is a rival of the log.
- Only a peer whose stamp is of the node's own era renews its lease. Nodes whose eras differ send each other their copies.
- A recovery merges into the log what the remaining nodes' copies have revoked, removed, added or raised. A node holds no lease until its own copy has all that.
  Adds are written first. At first a removal could end the rivalry, and so the merge, before the node that replaced the removed one was added.

This retires the notes with which peers answered a rival, and the rule that a copy was dropped only while the owner's epoch was below it.

## Test
Those in `rival_test.go`, in `internal/lab/sim`. `TestARecoveryKeepsWhatEitherOfTwoRivalRegistriesTookAway` has the merge, and `TestAMergeKeepsEachNodesPlaceInTheOrder` its order.

## Cost
The copy has one more field, of up to 10 KB, which an older release drops. A token that only the rival had created must be created again, and a drain repeated.
The merge at first [removed a name that had been used again](a-merge-removes-a-live-node.md), and [did not outlive a restart](a-restart-loses-a-merge.md). It also [knew only the last 512 revocations](a-merge-forgets-old-revocations.md), and [needed a log that was no older than both copies](a-log-older-than-both-rivals.md).
A removal by itself shows two copies to be rivals only once protocol version 9 is in force.
