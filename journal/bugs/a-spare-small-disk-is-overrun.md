# A small disk that was not needed has no room for suspensions once it is

**Open.** The shard then decides nothing, not even a suspension, until that disk has room or the other node is back. Nothing is lost.

## How it showed
In a test of three hosts. South had a disk of 67 MiB that was nearly full. The witness died, and 15,000 markets were created in the same instant.
Their suspensions exhausted South's disk, and one more stayed undecided for the 10 s that it was tried.

## Cause
An owner [paces creations](a-smaller-peer-is-overrun.md) by the disks that it cannot do without. For 200 ms it takes a dead node for a healthy one, and so South's disk for one that it can.

## Fix
None. To notice the death sooner would not help: with the witness killed 5 s after the burst, the test failed in the same way.
Only pacing by every voter's disk would, needed or not. One small, full disk would then hold up creations in a cluster that is otherwise well, which `TestASmallDiskThatIsNotNeededHoldsUpNoCreation` forbids.
Give every node a disk of 10 GiB or more, and make room when `status` says that one is full.

## Test
`TestABurstJustAsALargePeerDiesDoesNotOutrunASmallerReserve` is expected to fail.

## Cost
None.
