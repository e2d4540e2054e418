# A voter that had been vouched for was taken for a replaced machine

**Mended.** No answer was wrong. The shard waited for the `recover` that `status` named.

## How it showed
In two of 30,000 fresh seeds at `bd4696af`: 66000014720 and 66000016213. The referee held that everyone could elect an owner. The nodes said that one voter had lost its data.

## Cause
We had guessed that the referee was too strict. It was right both times. [A disk counts as replaced](../a-replaced-disk.md) if its node has caught up on another lineage since the disk last did, and the disk dated itself too early.

| Seed | What happened | Why the date was wrong |
| --- | --- | --- |
| 66000014720 | A witness was erased, caught up, and went back to a copy from before. One of its two replicas was vouched for, and then every node lost power | The disk had one date, which moved only once every replica had caught up |
| 66000016213 | Rot took `homeward.mark` and `homeward.peers`. The node repaired itself and took a floor, and then the only other copy restarted | A boot knew of a repair only by comparing lineages, and the earlier one was in `homeward.peers`. So the disk had no date at all |

## Fix
Each replica is now judged by itself. Whenever a disk has no intact replica, as after a rollback is noticed or a repair, the node saves its boot as `intactSince`.
Only vouching makes a replica intact again, so any that is intact was vouched for in that boot or a later one. If that is after the other machine's catch-up, it counts. The store also tells the node of a repair.

The date is true as soon as it is taken, so it goes into the log ahead of the vouching, and no crash can part the two. A list of the replicas that have been vouched for could only have been written afterwards.
Saving the boot in each replica's state would be exact, but costs every replica a write at every start, and a new format. We built neither.

## Test
`TestEachReplicaOfAReplacedDiskCountsOnceItIsVouchedFor` and `TestARepairedDiskThatHasItsFloorIsNoReplacedMachine`. Each of the three parts of the fix has a story that fails without it.
[replaced.pml](../../model/replaced.pml) now counts a disk from the moment that it is vouched for. It holds in 9,471,950 states, and finds a second ledger if the disk counts from its start (`NO_WAITING_FOR_VOUCH`).

## Cost
Eight bytes beside the marks, until the disk has caught up. A replaced disk that no peer has any mark of is never told that it is old, and still counts only once all of its replicas have caught up.
