# The copy of a node that returned before the recovery's note was taken

**Mended.** A node that `recover --accept-loss` gave up could be back before the recovery's note. If its copy of the registry was a later form of the others', and had no removal that they lacked, they took it and wrote it into the log.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, South adds witness-2, and dies. North goes on without South, and south-1 starts within 300 ms of the election. Every node then had witness-2 as a member.

## Cause
The copy comes by gossip, and until the note the others doubted only [a removal](a-lost-removal-returns.md). To doubt more had not been tried, since they would then ignore a revocation even if the recovery never took effect.

## Fix
Once a node has seen a replica of the log stand or vote in a new era, it doubts every newer copy from a node that was named (`noticeElection`). It asks the log, which the note soon settles.
Before that nothing has been given up, so a node that returns is in time, and its copy is taken. So it is if a later `recover` no longer names it.

## Test
`TestANodeThatReturnsBeforeTheRecoverysNoteMergesNothing` and `TestARecoveryThatHasNotBegunDoubtsNoRevocation`, in `internal/lab/sim`. `merge.pml` (in `ccb1f64`).

## Cost
A return within 150 ms or so of the election may still end the recovery, and `status` then asks for another. Until that, a revocation that only the returning node has does not reach the others.

A remaining node that ignored the command, or that runs an earlier release, takes the copy and passes it on. A node that was given up could also merge if it became the log's owner before the note, which has not been seen.
