# Any owner could make a node give up committed records

**Mended.** When a false owner met the nodes that had the true ledger, they set their whole disks aside.

## How it showed
As the last step of two other bugs: [a second ledger](node-add-hands-out-first-disk.md), and [a forgotten vote](forgotten-vote-for-an-outsider.md). Each would have been an outage, and became a loss.

## Cause
A node took every contradiction of its committed log to mean that a recovery had given it up. It never asked whether there had been one.

## Fix
It sets its log aside only if the owner's epoch is of a later era than its own last committed entry, which takes a recovery. Otherwise it stops, and says which entry the owner lacks.
It also writes `homeward.hold`, and does not start until an operator removes that. A plain restart would forget up to a second of its commit index, and let those entries be replaced.
[What the operator does](../../docs/operating.md#two-ledgers).

An era shows that a recovery was begun, not that it was right. If one lies between the two ledgers, the node still sets its log aside, where it is kept.

The check is a last guard, and does not see every second ledger. Logs are compared by index and epoch, so two that used the same epochs can pass for one.
A witness cannot check a trim point that lies beyond what it has committed. Up to there it does, even before it is vouched for (`trimUnvouched`).
Both gaps need a second ledger to exist already, and no way to one is known within [the faults that are covered](../../docs/promises.md#the-faults-that-they-survive).

## Test
`TestAReplicaStopsRatherThanMixTwoHistories`, `TestAWitnessThatIsNotVouchedForTrimsNothingForAnotherHistory` and `TestANodeThatMeetsASecondLedgerKeepsItsDataAndSaysWhy`. In the simulator such a stop is a violation.

## Cost
Such a node is down, with all its shards, until an operator acts. An older release ignores the new file.
