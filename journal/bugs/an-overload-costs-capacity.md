# An overload costs capacity

**Open.** Far beyond its capacity, a cluster decides less than that in time, and its refusals are late. No answer is wrong.

## How it showed
[The drills](../../docs/performance.md#overload) miss their goals: at ten times capacity 71% was decided in time, and with single calls at twice capacity, 43%.

## Cause
A refusal takes about half of the CPU of a decision, and as much if it is a single call. Credits bound neither that, nor the smaller messages of many streams.
So a surge takes cores from the bets that got in. A token that needed half of the capacity then needs more than half of what is left.

## Fix
None. [Turns at the owner](../places-and-turns.md#turns-for-half-of-the-time) protect a token that needs less. With them, single calls at twice capacity were still refused after about 400 ms, against a goal of 100,
and ten times capacity did no better. [Smaller grants and longer slices](../the-start-of-a-surge.md) were tried before. What is left is to make a refusal cheaper.

## Test
`TestACostlySurgeLeavesALargeTokensWritesInTime` is expected to fail: 73% are in time. It plays in simulated time, and assumes that the surge costs a fifth of the capacity.
Only the drills measure that cost, and the delay of refusals, since no test in CI judges speed.

## Cost
None.
