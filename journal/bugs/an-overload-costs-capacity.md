# An overload costs capacity

**Mended.** Far beyond its capacity, a cluster decided less than that, and a large token lost some of its rate to another's surge. No answer was wrong.

## How it showed
Under credits the drills missed their goals: at ten times capacity 71% was decided in time, and with single calls at twice capacity, 43%.

## Cause
A refusal takes about half of the CPU of a decision, and as much if it is a single call. Credits bound neither that, nor the smaller messages of many streams.
So a surge takes cores from the bets that got in. A token that needed half of the capacity then needs more than half of what is left.

## Fix
[The line](../the-line.md). An excess waits, and a token that earns refusals is read more slowly. Tokens have [equal shares](../equal-shares.md), so one that needs over half of what is left waits.

## Test
`TestACostlySurgeLeavesALargeTokensWritesInTime`. It plays in simulated time, and assumes that the surge costs a fifth of the capacity. Its cluster decides 100,000 a second. With 20,000, on which the bug was first shown, it has a twin. Only the drills measure that cost, and [another token still misses its goal](the-busiest-shard-bears-an-overload.md).

## Cost
A refusal is no longer prompt: it comes only once 2 s of work is waiting.
