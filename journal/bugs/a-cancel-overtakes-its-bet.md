# A cancel overtook its own bet in the line

**Mended.** If a market turned busy or quiet between a bet and its cancel, the cancel could be decided first. The bet was then aborted, and the cancel rejected. No money was wrong.

## How it showed
A review of the code predicted it, and one stream then showed it: 9,000 bets on quiet markets, the bet, 100 more on its market, and the cancel.

## Cause
Cancels queue with bets so as to stay behind them. But a busy market has a queue of its own, and a market that changed queues left its earlier bets in the other.

## Fix
While a market has such bets, its cancels wait in a queue of their own until all of the token's earlier bets have been answered. A relayed call also keeps the line's word on whether its market is busy.

That at first remembered only the last 64 markets that had changed queues. An independent test sent runs of bets on 144 others between a bet and its cancel, which then overtook it again.
Now none is forgotten: once 64 have moved, every cancel of that token and shard waits so, until the bets from before the last move have been answered.

## Test
`TestACancelStaysBehindItsBetThoughItsMarketChangesQueues` and `TestARelayedCallSaysWhetherItsMarketIsBusy`.

## Cost
Such a cancel takes a round trip more, or as long as its token's longest line for that shard. While a token has a line and its markets keep turning busy, that can be every cancel.
There is still no promise of order. A bet that waits for its debit, or for the clocks to check its `notAfter`, can be overtaken by a cancel that was sent without waiting for its answer.
