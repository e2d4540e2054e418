# After a loss, accepted bets were refunded and not named

**Mended.** A funded bet that had been answered as accepted could be aborted and refunded after a salvage or a restore, although its debit and its market were left. `books check` said nothing.

## How it showed
An independent test of funds lost a market's tail, and cut the account's log while bets were in flight. The manual told of a second way: a close, on a shard that had lost every funded record, while the account's shard was stopped.

## Cause
An open debit cannot tell an accepted bet from a rejected one, so the sweep aborts it. That refund looked like any other. And a shard took a log without funds for a cluster without funds, and let the close go ahead.

## Fix
The refund of a debit that was open at the loss, and whose bet is aborted, is marked `rebuilt`. `books check` names each such request. A market from before the loss is closed only once every shard has offered its stakes.

To rebuild those bets would turn some rejections into acceptances. To know the difference would cost every funded bet another round trip.

## Test
`TestTheBooksNameADebitThatALossLeftUndecided` and `TestAMarketThatLostEverySignOfFundsIsNotClosedBeforeItsBetsAreBack`.

## Cost
Some bets are named that were never answered. While a shard stays stopped after a loss, the markets from before it can be suspended but not closed, even in a cluster with no funded account.
