# A witness kept the log of a shard that had left it

**Mended.** A witness could stay over its budget for good, and so have other shards refuse bets whenever it had to stand in.

## How it showed
In two seeds of 100,000, whose witness never came back under its budget.

## Cause
A seat trims when its owner tells it how far. One that had moved away while it held a tail was never told again.

## Fix
The former seat asks the owner, twice a second while it has anything to trim (`Shard.AskToTrim`). It uses a report and an append, as they were.

## Test
The script `a-former-seat-gives-up-its-log`, and `TestWhoTrimsBeforeItIsVouchedFor`.

## Cost
None.
