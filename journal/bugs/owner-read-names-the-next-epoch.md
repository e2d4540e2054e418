# An owner read named its successor's epoch

**Mended.** A starved owner of epoch 1 answered a read as authoritative in epoch 2, which was another node's.

## How it showed
A client written from the schema alone checked every read during faults at the peak, and saw it once. The records in the answer were right.

## Cause
A read of a page is confirmed by the lease, and then waits for the disk. The answer took its epoch from the replica afterwards, when that might have stepped down.

## Fix
The read remembers the lease that confirmed it. If the replica no longer holds that lease, the answer is `unavailable`, and the client asks again (`core/shard/reads.go`).

## Test
`TestAnOwnerReadThatWaitsForTheDiskDoesNotOutliveItsEpoch`. The simulator's referee now checks the epoch of every owner read.

## Cost
Such a read is repeated at the new owner.
