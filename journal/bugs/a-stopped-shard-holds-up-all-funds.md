# After a loss, one stopped shard keeps every funded request undecided

**Open.** Any fix lets the same money be spent twice. No answer is wrong.

## How it showed
It is the price that [reconciling](../reconciling.md) was designed with.

## Cause
A shard decides those requests only once its flows agree with every other's. The stopped one may have accepted a bet whose debit an account has lost, or credited a payout that a market has lost.

## Fix
We tried taking a shard that had missed five questions as agreed. The test below then passed, and `TestAfterALossAStoppedShardMayHaveTheStakeThatABalanceLacks` failed: an account withdrew 7 that it had staked.
In those two stories the running shard has the same log and hears the same, so no rule of its own can tell them apart.

To hold requests for each pair of shards fails likewise, since a bet on a running market can spend the same 7.

## Test
`TestFundsMoveBesideAStoppedShardThatLostNothing`, which is expected to fail.

## Cost
Funds wait until the shard is brought back. `status` says how.
