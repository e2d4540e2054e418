# Payouts spent a full shard's room for resolves

**Mended.** While one shard's disks were full, payouts on a healthy market went on crediting its accounts. That used up the room that is kept for resolves, so its keys stayed in doubt. Later payouts left their escrow, and reached no account until it had room. Nothing was lost.

## How it showed
In an independent test of money, with one node dead and the witness's budget spent. After 600 payouts, the full shard refused its first resolve.

## Cause
A credit's money has left its market, so a full shard takes it out of the same allowance as resolves. Nothing stopped new credits at their source until 16 had been overdue for 3 s.

## Fix
Heartbeats already say whether an owner refuses all bets. A market's owner now leaves a funded release, payout or reversal undecided if its account's shard does. A call that already waits for such a shard is [set aside](the-line-takes-waiting-for-work.md).

## Test
`TestNoMoneyLeavesAMarketForAShardThatRefusesBets`.

## Cost
Those payouts wait until the shard has room. The credits that were on their way when it filled still use the allowance.
