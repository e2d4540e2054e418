# A burst on one market overran its owner, and deposed it

**Mended.** Bets were let in and left undecided, by the hundred thousand, and shards moved with no fault. Nothing was lost.

## How it showed
An independent test of overload gave five nodes two cores, and sent bets on one capped market through four of them, on streams that heeded no credits.

## Cause
Three things fed each other.

- The owner refused any bet once its queue had stood for 300 ms. That freed the bet's credit, so the next crossed a link to be refused in turn.
- The entrances made half a million refusals a second, on the cores that the owner needed. A first fix rested such streams while the node was short of CPU, but only a node that took many calls could count as that. One that refused them all did not.
- Once the owner had stepped aside as starved, every entrance parked twice its allowance, and then lent the allowance again. The next owner began with up to 160,000 bets where the first had 55,000, and fell in turn. We saw 39 new epochs in 12 s.

## Fix
The owner keeps a write unless its own token's queue has stood for 1.5 s. Any node can count as short of CPU. And while a token surges, its parked writes count against its allowance for their shard. [The runs](../places-and-turns.md#turns-for-half-of-the-time).

## Test
`TestWritesThatComeInBulkAreMetered`, `TestANodeThatTakesNoCallsCanBeShortOfCPU` and `TestAFloodGetsNoMoreInWhileItsShardChangesOwners`, in the order of the causes.

## Cost
At the start of a surge, its token's bets may wait for up to 1.5 s where they would have been refused. In a failover during the surge, fewer of them can wait for the new owner.
A node that really is kept from running still gives up its shards, whatever took its cores. With other tests on the same four cores, an owner changed in 4 of 56 rounds of `TestNoFloodOfWritesShutsOutAnotherToken`. We did not trace those. Single calls have only their quota to stop them from doing that.
