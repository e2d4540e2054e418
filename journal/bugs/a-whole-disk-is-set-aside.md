# A parted node that has no room for a copy sets its whole disk aside

**Open.** Until it has caught up, the bets that it shared with the cluster have one copy fewer. If the other region is lost just then, `recover --accept-loss` goes on without them.
It says how short the remaining log is, but not that `data/set-aside/` has a longer one. Look there before you consent.

## How it showed
It is what remains of [a bug that the checker of the promises found](a-parted-node-drops-what-it-shares.md).

## Cause
A log is cut back only once it has been copied, since it may be the last trace of bets that were given up. To move the whole disk aside takes no room.
A node also does that if it shares nothing of the first shard in which it is overruled, although it may share some of others.

## Fix
None. With no room, a node that insisted on the copy would stop again and again, and be a copy of no shard.

We tried setting aside only the one log when nothing of it is shared. The node then keeps a registry that was given up, which slowed each of its
restarts by two seconds, and `TestARegionThatWasGivenUpRejoinsAnOwnerThatItHadRemoved` missed its limit.

## Test
`TestANodeWithNoRoomForACopyKeepsWhatItSharesWithTheCluster`, which is expected to fail.

## Cost
None.
