# A change through a node that had just been given up removed a voter

**Mended.** A node that returned just after `recover --accept-loss`, and was asked for a change, could bring back [a removal that was lost](a-lost-removal-returns.md). Shards then stopped. No answer was wrong.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, the registry's log is lost, and the remaining nodes write twenty tokens again before their note. That takes over a second. Meanwhile a node that was given up returns near the owner, and is asked for a change.
It wrote its own copy into the log, every node cut a voter off, and no majority was left.

## Cause
The remaining nodes doubt such a copy when it is gossiped. They did not when it came through the log.

## Fix
A node that was told of no recovery writes its copy again only once the log's owner has that copy too. An owner that doubts it never does, and the note then makes it a rival.

## Test
`TestAChangeThroughANodeThatReturnsJustAfterARecoveryRemovesNoVoter`, in `internal/lab/sim`. Since [the owner holds such a node back too](a-merge-outruns-the-note.md), only `TestANodeThatWasNotToldWritesNoCopyThatTheOwnerLacks`, in `internal/core/node`, fails without this rule. `merge.pml` (in `ccb1f64`).

## Cost
Such a change waits for the note, or for one round of gossip.
