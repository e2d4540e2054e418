# One stopped shard spends every shard's retries

**Mended.** While a client kept betting on a stopped shard, a suspension or resolve on a healthy one was not sent again for over 10 s.

## How it showed
It took one undecided answer on the healthy shard, as from a node that is restarting.

## Cause
The SDK had one budget for retries, given to whoever asked first. The stopped shard's bets asked nearly always.

## Fix
A change of status needs no budget. Each shard has a small reserve for its resolves and another for its other calls, which the answers to its own retries fill.

## Test
`TestAStoppedShardsRetriesHoldUpNoOtherCall`.

## Cost
While nothing is answered, a client may retry 100 calls and 100 resolves a second for each shard, on top of the shared 1,000.
