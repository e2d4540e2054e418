# A burst overruns the reserve of a peer whose disk is far smaller

**Open.** A flood of resolves can spend the room that a small, full disk keeps for suspensions. If the shard needs that replica, nothing is decided until there is room. Nothing is lost.

## How it showed
The owner's disk had 64 GiB. South's had 64 MiB and was full, and the witness was dead. After half a second of resolves with the longest ids, at 300,000 a second, South was exhausted and the shard had no owner.

## Cause
An owner [paces resolves and creations](a-burst-outruns-the-reserve.md) by what its own disk can spare. Of a peer's disk it hears only whether that is full, and it hears that late.

## Fix
None yet. Each node would have to tell the others what it can spare, which is a change to the protocol.
A disk of 10 GiB has as large a base for its reserve as any. So give every node that much, or give them equal disks.

## Test
`TestAFloodOfResolvesDoesNotOverrunAPeersSmallerReserve`, which is expected to fail.

## Cost
None.
