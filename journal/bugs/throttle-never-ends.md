# A follower far behind a hot shard never caught up

**Mended.** After a thin link had healed, a replica fell further behind for as long as the load lasted.

## How it showed
With 40,000 bets a second on one market, south-2 got 2 Mbit/s for 6 s. It lacked 883 entries 3 s after the healing, and 1,549 after 18 s.

## Cause
A throttle ends when its window reaches 1 MB, and the window grows from what was last sent. Old entries come 64 KB to a read, so it never got there. And a read stopped at the start of the tail, which moves on during each round trip.

## Fix
On a clear path, an append from a backlog stands for the whole window (`core/shard/throttle.go`), and a read runs on into the tail (`history.go`).

## Test
`TestAThrottleEndsUnderLoadOnceThePathIsClear`.

## Cost
An append for catch-up may be twice as large.
