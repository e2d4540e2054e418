# Any owner could make a node give up committed records

**Mended.** When a false owner met the nodes that had the true ledger, they set their whole disks aside.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
As the last step of two other bugs: [a second ledger](node-add-hands-out-first-disk.md), and [a forgotten vote](forgotten-vote-for-an-outsider.md). Each would have been an outage, and became a loss.

## Cause
A node took every contradiction of its committed log to mean that a recovery had given it up. It never asked whether there had been one.

## Fix
It sets its log aside only if the owner's epoch is of a later era than its own last committed entry, which takes a recovery. Otherwise it stops, and says which entry the owner lacks.
It also writes `homeward.hold`, and does not start until an operator removes that. A plain restart would forget up to a second of its commit index, and let those entries be replaced.
[What the operator does](../../docs/recovery.md#two-ledgers).

That was not enough: logs were compared only by index and epoch, and any recovery passed as the reason. [A later fix](ledgers-of-the-same-epochs.md) mends both, but the guard still has [blind spots](the-guard-has-blind-spots.md).
A witness that is not vouched for makes the same checks before it trims (`trimUnvouched`).

## Test
`TestAReplicaStopsRatherThanMixTwoHistories`, `TestAWitnessThatIsNotVouchedForTrimsNothingForAnotherHistory` and `TestANodeThatMeetsASecondLedgerKeepsItsDataAndSaysWhy`. In the simulator such a stop is a violation.

## Cost
Such a node is down, with all its shards, until an operator acts. An older release ignores the new file.
