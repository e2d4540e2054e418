# A disk that is offered too many old keys answers none

**Mended.** Offered 6,000 resolves of old keys a second, a disk that could find 4,000 answered none.

## How it showed
The answers fell to nothing once the queue was 2 s long, while the disk worked flat out. Bets and suspensions that needed the disk waited in the same queue.

## Cause
The oldest calls were read first, and expired while their read ran. With many shards, the reads themselves queued for over 2 s in the lane that a node's shards share.

## Fix
A call that has waited a second gives its place to a newer one. A read that took over half a second makes the next ones smaller. Changes of status, resolves and the rest have a queue each, and take turns.

## Test
`TestADiskThatIsOfferedTooManyOldKeysAnswersAllThatItCan`, with one shard and with 24, and `TestAFloodThatWaitsForTheDiskHoldsUpNoResolveOrSuspension`.

## Cost
Half as many calls again may wait for the disk. When many shards are flooded at once, the first reads are still too large, and are wasted.
