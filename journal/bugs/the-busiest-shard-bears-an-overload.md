# The busiest shard bears an overload

**Open.** When every shard is offered more, the busiest gets no more of the cores than a quiet one. Its bets wait for seconds or are refused, even if their token does not surge. No answer is wrong.

## How it showed
In [the drills](../a-line-that-fed-itself.md#measured), whose nodes share four cores and whose hot market has five twelfths of the bets.
At 1.2 times capacity for 5 s, bets were refused in three runs of three, and the longest wait was 1.6 to 4.0 s. Beside another token's surge, 39 to 45% of a token's bets were in time, and under 8% of those in the hot shard.

`hot-surge --times 3` decided 68% of capacity in one run, where the limit is 90%, and 115% in another. The likely cause is that one market's loop cannot use the cores of the other shards. That is not traced.

On [the big day](../where-the-time-goes.md), with 4 to 11 of 32 cores stolen, bets on the hot market waited 11 and 14 s. The [funded day on separate machines](../a-machine-for-each-node.md) never caught up after its first burst, and a bet waited 126 s.
Its loops were 68 to 91% busy before that burst. Whether the backlog fed itself there is not traced, and no test shows either.

## Cause
A turn gives each shard an equal slice, and the kernel does the same for nodes that share cores. That is what keeps other markets in time beside one market's surge.
But the quiet shards then get all that they ask, and the hot one has the whole excess: at 1.2 times it is offered half again what it gets. The line shares out each shard's window, and cannot move time between shards.

## Fix
None. [Having the flood give way at all of a node's shards](../a-line-that-fed-itself.md#what-failed) ended the other token's refusals in the model, but could starve a large token that did not surge.
A flood's slabs could carry a mark, and a shard with only those to start could get a smaller slice. That was not built, and would not help between nodes that share cores.

## Test
`TestAFifthOverCapacityIsSpreadOverTheShards` and `TestAFloodOnEveryShardLeavesAnotherTokensHotMarketInTime` are expected to fail. Only the drill shows the miss of one market's surge, and not in every run.

## Cost
None.
