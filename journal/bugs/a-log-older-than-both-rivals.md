# A recovery from a log that was older than two rival registries merged neither

**Mended.** `recover --accept-loss` brought back a token that a remaining node knew to be revoked.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the model of the merge (`merge.pml`, in `ccb1f64`), and then in the simulator. The remaining nodes have [two rival copies](a-rival-registry-is-believed.md), and the log that is left is from before both.

## Cause
Either copy could have come from that log, so it was a rival of neither, and the nodes took their merge for done. The next change wrote its own node's copy into the log, and the other was then dropped with its revocations.

## Fix
A node whose own copy lacks something of a rival that it has kept first makes a change itself. That writes its copy into the log, and then merges the rival.

## Test
`TestAMergeIntoALogThatIsOlderThanBothCopiesKeepsTheirRevocations`, in `internal/lab/sim`.

## Cost
One more note in such a recovery.
