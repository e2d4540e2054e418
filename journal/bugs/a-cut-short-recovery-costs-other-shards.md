# After a recovery that was cut short, the next lost bets that a remaining node held

**Mended.** Acknowledged bets resolved as aborted, although a node that took part had them. `recover` had listed their shards, and needed `--accept-loss`.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
A tester of recoveries found both forms with real nodes. Each takes a `recover --accept-loss` that is cut short, and a node that it gave up and that then returns with its disk.

- The recovery had begun in some shards only. The returning node was overruled in those, and set its whole disk aside, with the only copy of other shards' bets.
- The returning node alone had bets of one shard, and the winner of the first recovery alone had bets of another. To empty the winner lost the second, and to keep it lost the first.

## Cause
The log that was cut short has the latest epoch, so it wins. And a node could give up a log only with all its others: an operator empties the whole folder, and so does `store.SetAside`.

## Fix
A node can now set aside one shard's log (`Disk.SetAsideShard`). It stops, copies that log to `data/set-aside/N/`, empties the replica with one write, and restarts.
The replica has then lost its data, as on an empty disk, so it counts in no election until it is vouched for. It keeps its epoch, so a later recovery draws a later era.

- A node whose log has parted sets its whole disk aside only if each of its other logs is behind an owner in a region, whose disk is verified (`OthersHoldAllBut`). Otherwise it sets aside that one.
- A log that was cut short gives way, if its recovery made no record, and sound replicas of the same era have all that it had before, and more (`Survey.givesWay`).
  `recover --accept-loss` then has it set aside, elects nobody, and says to run it again. The node checks that the log has not changed, and has no such record.
  At first it also counted on a disk whose first check was not over. A tester had the last sound copy of a rotten entry set aside that way, with real nodes. `recover` now refuses until those checks are done.

We did not have the node stop one replica, and wait for the other shards to be copied. Two nodes could each wait for the other, for ever.

If the first recovery made a record in a shard, the two logs contradict each other, and nothing can keep both. The later stays, unless the operator empties its node.

## Test
`TestANodePassesOnItsOtherShardsBeforeItSetsItsDiskAside`, `TestANodeThatIsOverruledInOneShardKeepsItsOnlyCopyOfAnother` and `TestARecoveryKeepsTheOnlyCopyOnEachOfTwoNodes`, in the simulator.
`TestRecoverSetsAsideOnlyALogWhoseRecordsAreAllElsewhere`, `TestNoLogGivesWayToADiskThatIsStillBeingChecked`, `TestAReplicaSetsAsideOnlyARecoveryWithNoRecord` and `TestPowerLossWhileOneLogIsSetAsideLeavesItInPlaceOrCopied`.
`recover.pml` (in `ccb1f64`) has the step, with `CUT_SHORT`. It has one shard, and no records.

## Cost
- A restart for each such shard, during which the node is down for as long as the copy takes. The old entries also keep their room in `shard-log/`.
- The wait for the disks' checks takes about four minutes for each 100 GB.
- With [no room for the copy](no-room-to-set-a-log-aside.md), the node keeps the log, and stops again whenever that shard's owner reaches it. It sets its whole disk aside once the other shards have owners.
- A node that was given up now keeps its logs of stopped shards. If those are a second recovery's, the shards [wait for an operator](two-ledgers-wait-for-an-operator.md), where chance used to spare that.
- A replica that gives way counts as having lost its data. If silent nodes could be most of its voters, `recover` may then [wait for one of them](silent-voters-may-be-running.md), even with an empty disk.
- `recover --accept-loss` may have to be run twice. `RecoverRequest` and `Replica` each have a new field, and the command uses them only under protocol 11.
