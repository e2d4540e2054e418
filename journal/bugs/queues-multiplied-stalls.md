# Nodes added to a queue that they knew of

**Mended.** Beside a second fault, a thin link or a starved node stopped bets for over 10 s, though it could carry a tenth of them.

## How it showed
In 29 cells of the matrix. Some cells still miss, for other reasons.

## Cause
Each trial of a link, change of path and new epoch sent seconds of frames into a path that was known to be narrow.

## Fix
[Several small rules](../what-the-matrix-missed.md), in `core/peers` and `core/shard/throttle.go`.

## Test
`TestCellsThatEachNeedOneRule`, and those of `core/peers/congestion_test.go`.

## Cost
A path that is taken while congested loses the frames in flight, which the shards send again. Renewals to a relayed witness are sent twice.
