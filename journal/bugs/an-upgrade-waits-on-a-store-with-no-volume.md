# An upgrade waits on a store that has no volume of a shard

**Open.** Let the node reach the other region's store, or copy the shard's volumes from there.

## How it showed
An independent test of upgrades gave each region only its own store, and deleted all of one shard's volumes from North's.
`serve --check` exited 0, but the upgraded node never started. `2920495c` starts, and refills the store from its peers.

## Cause
A folder that is away may list nothing. So `archive.Library` takes an empty listing for no answer, and [the upgrade](an-upgrade-meets-an-unreadable-entry.md) waits for one before it asks any peer.

## Fix
None yet. We tried believing a store that shows any other file of the cluster's. The node then started, and took the shard from a sound peer.
But its old index answers nothing until the last volume is back, and a lookup was still undecided 35 s after the first had come.
That trades a stopped node for a stopped shard, so we took it out. First, a replica that waits for an entry must keep from owning its shard.

## Test
`TestAStoreWithNoVolumeLacksOneUnlessItMayBeAway`, which is expected to fail.

## Cost
The node stays down, and its shards are short of a copy.
