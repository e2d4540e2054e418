# Stakes that overfilled an escrow were refunded, or kept reconciling from ending

**Mended.** After a loss, answered bets were refunded if a market's lost stakes came to over 4.6 × 10¹⁸. If one account's refunds passed 9.2 × 10¹⁸, and the money had come back to it as payouts, reconciling never ended.

## How it showed
[An earlier fix](huge-refunds-wrap-a-balance.md) was tested only with releases. We wrote the same story with payouts: 10¹⁷ is staked and paid out two hundred times, and the market loses all of it. The shards never came to rest.

## Cause
Every stake was rebuilt before any release or payout, so the escrow was full after 46, and the rest were rejected. An account that had no room for their refunds marked its offers as urgent.
But the message for a payout had no such flag, so the market's shard went on waiting for the stakes.

## Fix
A stake that finds its escrow full waits, and its shard asks for the releases and payouts at once. Each of those is judged as soon as it can stand: a release once its bet has a record, and a payout if the escrow's debt would fit in 64 bits.
That retires the flag. If no flow has moved for 5 s, the draws that made the room are taken to be lost from both logs, and the stake is rejected, refunded and named.

To add the flag to payouts would not have been enough. They stand even if the escrow goes into debt, so the account would have had both the refunds and the winnings.

## Test
`TestALossUndoesNothingForWantOfRoomInAnEscrow`, `TestALossOfAMarketUndoesMoreThanABalanceCanHold` and `TestAStakeIsRefundedIfALossTookTheDrawsThatMadeItsRoom`. In `reconcile.pml` a payout may now come before the stakes, which triples its largest search.

## Cost
Nothing on a bet's path. Reconciling takes 5 s longer if such a stake can never fit. If the draws cannot be read for that long, it is refunded although they exist.
