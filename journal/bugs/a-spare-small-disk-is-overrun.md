# A small disk that was not needed has no room for suspensions once it is

**Open.** The shard then decides nothing, not even a suspension, until that disk has room or the other node is back. Nothing is lost.

## How it showed
In a test of three hosts. South had a disk of 67 MiB that was nearly full. The witness died, and 15,000 markets were created in the same instant.
Their suspensions exhausted South's disk, and one more stayed undecided for the 10 s that it was tried.

## Cause
An owner [paces creations](a-smaller-peer-is-overrun.md) by the disks that it cannot do without. For 200 ms it takes a dead node for a healthy one, and so South's disk for one that it can.

## Fix
None. To notice the death sooner would not help: with the witness killed 5 s after the burst, the test failed in the same way.

Pacing by every disk in a region, needed or not, was tried. The test passed, but that only hid the bug. A healthy cluster took 478 of the 15,000 creations at once. A client that kept trying got all of them in,
and when the witness then died, the suspension was undecided as before.

A pace cannot mend this. Once a shard has gone on without a disk, that disk must take all that it missed before it can take a suspension. The shard would have to refuse creations, and bets, whenever any one voter's disk is full.
That makes a full disk worse than a dead node, which `TestASmallDiskThatIsNotNeededHoldsUpNoCreation` forbids.

Both other ways were built too. In these runs the work came in batches of 500, the witness was then killed, and each new market was suspended three times. Each cell ends with the fate of one more suspension.

| Rule | 15,000 creations | 30,000 creations | 150,000 bets |
| --- | --- | --- | --- |
| As now | All suspended. Undecided | 21,000 suspended. Undecided | Undecided |
| Full disks take only a market's first suspension | All suspended. Decided | 21,000 suspended. Undecided | Undecided |
| Pace by every disk, and create nothing while one in a region is full | 1,096 created. Decided | 1,096 created. Decided | Undecided |

The first only moves the bound, and refuses a second trader's suspension. The second lets one full disk stop a healthy cluster's creations. Bets overrun the disk under both, so neither was kept.
Nor can the replica skip, as [a witness may](a-full-witness-is-needed-again.md): it would give up its region's only copy.

Give every node a disk of 10 GiB or more, and make room when `status` says that one is full.

## Test
`TestABurstJustAsALargePeerDiesDoesNotOutrunASmallerReserve` is expected to fail.

## Cost
None.
