# An owner whose ledger had stopped kept its shard

**Mended.** If an owner's disk stopped answering reads, or taking its index, while its log still synced, the shard stopped for as long as that lasted. `status` said that all was well. Nothing was lost.

## How it showed
A tester of the core held every `pread64` of one owner with strace, in 2+2+1 under 15,000 bets a second. After 45 s every bet and resolve on its shard got `resource_exhausted`, through every node.
The epoch never changed, `status` exited 0, and the owner stayed ready. Killing the node instead cost nothing.

## Cause
A checkpoint of the index begins with a read, so it never ended. After `MaxWork` records the ledger stopped applying. The followers went on answering bets, until the owner had `maxHeld` records in flight and refused the rest.
Reads from the owner had failed since its ledger stopped.

A node judged its disk only by the syncs of its log, and an owner gave way for a lagging ledger only before it had begun to serve. So these went unnoticed too:

- A write, sync or merge of the index that hangs, or that finds no file descriptor.
- A search or a read of the log that hangs. Bets on a capped market then wait for ever, although the ledger goes on.
- A save of the registry that hangs.
- A replica that is elected with a stuck ledger, fewer than 256 entries behind. It never served, and without bets it never fell far enough behind to hand over.

## Fix
The rule for a slow node now covers them. A disk is **stuck** if one read or one save of the registry has run for 3 s, or if the index has kept a ledger from applying for 3 s.
That counts as a sync that never ends (`core/peers/speed.go`). So the node hands its shards to a quicker one, is not ready, and shows in `status`. When all are stuck, nothing moves.
The wait in a lane's queue does not count, so a flood of reads makes no disk stuck.

A replica whose ledger has applied nothing for 3 s, whatever the cause, also counts as behind. It is no heir, and if it is elected it passes the shard on. An owner says what it waits for, and after 6 s takes any fit heir.

A stuck node does not compare itself with one that has been stuck within 10 s. Without that, when four indexes were each stuck for six seconds in seven, one shard moved 31 times in a minute. It then moved three times in the test's own run, and [six to eight in others](shards-tour-disks-that-all-crawl.md).
Keeping the node slow for those 10 s worked as well, but left it unready for too long: seed 7100408 found that.

## Test
In the simulator: `TestAnOwnerWhoseIndexIsStuckIsNoWorseThanADeadOne`, `TestAShardPassesAReplicaWhoseIndexIsStuck`, `TestAnOwnerWhoseSearchesHangIsNoWorseThanADeadOne`,
`TestAShardKeepsItsOwnerAndSaysWhyIfEveryIndexIsStuck` and `TestShardsDoNotChaseIndexesThatAreStuckInTurn`. A task cannot hang half way there, so the index is refused its file descriptors instead.
`TestAJobThatHangsIsToldFromALongQueue` covers the other lanes. The tester's case now passes, with one move.

## Cost
Bets that need the stuck node wait for about 4 s, where a dead one costs under one. It is over 6 s if every other node has lately been stuck, or is catching up.
`status` and `disk_sync_average_seconds` show a stuck disk as one that takes 500 ms a sync, since the heartbeat has no other word for it.
