# A burst overran the reserve of a peer whose disk was far smaller

**Mended.** A flood of resolves or creations could spend the room that a small, full disk keeps for suspensions. If the shard needed that replica, nothing was decided until there was room. Nothing was lost.

## How it showed
The owner's disk had 64 GiB. South's had 64 MiB and was full, and the witness was dead. After half a second of resolves with the longest ids, at 300,000 a second, South was exhausted and the shard had no owner.
With South nearly full, 15,000 creations at once and their suspensions did the same.

## Cause
An owner [paced resolves and creations](a-burst-outruns-the-reserve.md) by what its own disk could spare. Of a peer's disk it heard only whether that was full, and it heard that late.

## Fix
A node whose disk can spare less than a full one of 10 GiB says how much, in its heartbeat. An owner paces by the least of those that it cannot do without (`room.spare`, in `core/shard/space.go`).
It does so from the turn in which it takes over, and counts a disk that has gone silent. At first it did neither, and 15,000 creations got past a disk with room for 1,900.
A small disk that the shard does not need slows nothing. It may be exhausted, as it always could be by bets, and catches up once there is room. If it is needed before then, [the shard stops](a-spare-small-disk-is-overrun.md).

## Test
`TestAFloodOfResolvesDoesNotOverrunAPeersSmallerReserve` and `TestABurstOfCreationsDoesNotOutrunAPeersSmallerReserve`.
`TestANewOwnersFirstBurstDoesNotOutrunAPeersSmallerReserve` and `TestABurstDoesNotOutrunTheReserveOfAPeerThatIsSilentForAMoment`.
`TestASmallDiskThatIsNotNeededHoldsUpNoCreation` and `TestOnlyASmallDiskSaysWhatItCanSpare` hold its limits.

## Cost
A shard that needs a small disk takes resolves and creations no faster than if its owner had that disk. Such a node's heartbeat is up to 6 bytes longer.
That needs protocol 10, and until it is in force an owner goes by its own disk as before.
