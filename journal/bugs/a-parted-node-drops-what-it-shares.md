# A node whose log had parted gave up what it shared with the cluster too

**Mended.** Bets that both regions had synced were lost, although one region's disk was sound. It took `recover --accept-loss`. [Two cases remain](a-whole-disk-is-set-aside.md).

## How it showed
The checker of the promises found it with real nodes. South had been given up, and returned. It set its disk aside, and lost power before it had fetched the log again.
North stayed down, and `recover --accept-loss` went on from the first entry.

## Cause
A log that had parted went aside whole. Until the node had caught up, the bets from before the parting had one copy fewer.

## Fix
The node copies that shard's log to `data/set-aside/N/`, and cuts it back with one write (`Overruled.CutBack`). The members, the grant and the landmarks go back too, as the kept entries give them.
The replica then counts as having lost its data, as after damage, and the index drops the runs that are ahead.

It keeps all that the owner is not known to lack: what comes before the first landmark that differs, or before an entry that differs, and is of no later epoch than that.
That may be too much. It is then a node on an older disk of its own, and the owner overrules it again.

## Test
`TestANodeThatIsOverruledKeepsWhatItSharesWithTheCluster` and `TestAnOverruledNodeFindsWhatItSharesInAFewRestarts`, in the simulator. [recover.pml](../../model/recover.pml) has the step, as `cutBack`.

## Cost
- A restart and a copy for each shard that has parted, where one restart did for all. The node is of little use until the last, so one more failure meanwhile stops shards.
- A shard takes one more of each if the recovery kept a deposed owner's tail. The node fetches less afterwards.
