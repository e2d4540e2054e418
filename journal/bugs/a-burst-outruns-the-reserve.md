# A burst of resolves or creations outran a small disk's reserve

**Mended.** On small disks that were full or nearly so, one burst could take the room for suspensions, and then none worked until there was room.

## How it showed
The disks had 64 MiB. Resolves with the longest ids came at 300,000 a second, and both regions' disks were exhausted. With 32 MiB, 60,000 a second could be enough.
And 15,000 markets were created at once on disks that were nearly full. All were taken, and the disks were exhausted by their suspensions.

## Cause
A node looks at its disk 20 times a second, and an owner hears of it later still. [Resolves](resolve-on-full-disks.md) had only a quarter of the reserve's base in which to be stopped.
A creation is never refused for load, and [adds to the reserve](many-markets-spend-the-reserve.md) twenty times what it writes.

## Fix
An owner paces both by what its own disk can spare (`pace`, in `core/shard/space.go`). The rest are refused as an overload, and may be sent again.
At first that left [a peer whose disk is far smaller](a-smaller-peer-is-overrun.md) to be overrun.

## Test
`TestAFloodOfResolvesDoesNotOverrunASmallReserve` and `TestABurstOfCreationsDoesNotOutrunTheReserve`.

## Cost
With 48 shards and full disks of 256 MiB, each shard takes 870 resolves a second. With disks of 10 GiB or more it takes 35,000, and at least 6,800 creations.
