# A repeated settlement succeeded before the money had arrived

**Mended.** A second `payout --file` or `void` exited 0 while the accounts' shard was stopped, and withdrawals of that money were then rejected for good.

## How it showed

An independent test of funds paused the winners' shard, and ran each command twice.

## Cause

Both took the market's records for proof of payment. A record shows only that the money has left the market.

## Fix

`payout --file` sends a funded account's line again, and `VoidMarket` resolves each earlier release to one. Those answers wait for the credit. A void that another overtakes makes one more pass.

## Test

`TestARepeatedSettlementWaitsUntilTheAccountHasTheMoney`.

## Cost

A second run makes one request for each funded payment, and a second void reads the whole market.
