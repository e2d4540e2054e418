# An upgraded node that could not read its history stayed down, or took a shard that it could not serve

**Mended.** No release had this.

## How it showed
An independent test of upgrades gave each region only its own store, and deleted all of one shard's volumes from North's. The upgraded node never started.
With only one volume gone it did start, took the shard from a sound peer, and refused every bet for about 30 s while `status` said that it took them.

## Cause
[A node that could not yet tell](an-upgrade-meets-an-unreadable-entry.md) whether its old index must stay had two states of its own. In one it did not start.
In the other it loaded its ledger from the old index, and failed each search. Elections knew nothing of that one, so the replica looked up to date.

## Fix
Both states are gone. The node starts, leaves the old files alone, and gives that replica an empty index which takes no entry. To the rest of Homeward that is a replay which waits,
so the replica votes, is reported as behind, and serves nothing. No rule of elections has changed. Each second the node tries the entry again.

| Then | It |
| --- | --- |
| Every entry can be read | Drops the old files and replays, with no restart |
| Its peers have been asked in vain for 30 s, and [the stores are not away](an-old-index-is-kept-while-the-stores-are-away.md) | [Checks the old files](a-kept-index-may-lack-a-lost-key.md) and notes that they stay. It restarts to use them once it hears every node, since a restart in an outage could stop its other shards |
| It is restarted before either | Waits again |

A store that lists nothing may be empty or away. An earlier try guessed which from the store's other files, and only turned the first fault into the second.

The runs are also judged only once their chain is known. Before, a log that was cut below the noted entry lost all of its old runs, even those that covered an earlier lost entry.

## Test
`TestAnUpgradedNodeThatWaitsLeavesItsShardToASoundPeer`, `TestAnUpgradeThatCannotTellStartsWithNoLedgerAndChangesNothing` and `TestAKeptIndexOutlastsACutBelowItsEntry`. The table's second row [has since gone](a-kept-index-may-lack-a-lost-key.md).

## Cost
A node with a replica that waits counts as slow, so it leaves its other shards to its peers too. If all of a shard's replicas wait, the shard takes no bets. If a node is down as well, that lasts until it is back, or [the entry is mended](an-upgraded-replica-ignores-a-mend.md).
