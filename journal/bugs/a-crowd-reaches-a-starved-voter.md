# A crowd of waiting bets was sent to a starved voter that every majority needed

**Mended.** With one region starved, and then the owner in the other, a shard could take no bets for up to 19 s. Nothing was lost. A rarer way to the same stall [is still open](pairs-miss-the-limits.md).

## How it showed
`2+2+1/starved@north/starved@south-1` stalled for over 10 s in 4 seeds of 16, and in 5 of the same 16 at `f39fe68`. So it was not new, though the seed that CI plays had passed.

## Cause
North is far behind, so the only majority is South's two nodes and the witness. The starved south-1 takes in about 15 of the matrix's bets a second, and over a hundred wait at south-2. We traced two ways in which they were sent all at once.

- south-2 took over, and knew that its path to south-1 was narrow. But it had sent North nothing yet, so that path looked wide, and it counted on North for a majority. It put the whole crowd into one entry, which no throttle can split.
- While south-1 still owned the shard, south-2 forwarded bets in rounds. That kept the path clear, so after 5 s it no longer counted as narrow, and the crowd went in one message. The next owner's grant had to follow it.

## Fix
- A slow full replica that lacks over 64 entries from before the epoch is no way round a narrow path (`core/shard/throttle.go`: `leftBehind`).
- Bets go [in rounds](a-crowd-follows-a-change-of-path.md) to a starved peer for a minute after its path was found narrow, and not only for 5 s (`Facts.CrowdWaits`).

The cell now misses in none of those 16 seeds, and in 8 of 96. With the first rule alone it missed in at least 12 of the 96.

## Test
`TestASlowLaggardIsNoWayRoundANarrowPath` and `TestBetsAreRationedToAStarvedPeerAfterItsQueueHasGone`, and the cell itself in the matrix.

## Cost
An owner whose only other majority needs a slow laggard refuses bets as soon as one that has no other. More of the bets that are passed to a starved node are dropped, and their clients try again.
