# A hot capped market falls behind on a starved owner

**Open.** With 25,000 bets a second on a market with `maxLiability`, an owner that is short of CPU keeps them waiting for seconds, where a market with no cap would not.

## How it showed
A million accounts bet on one market for 32 s, and for the second half its owner was stopped for 20 ms of every 28. With the cap, p99 was 1.6 and 3.1 s. With none it was 0.15 and 0.12 s.
That is two runs each, on three cores of a busy machine.

## Cause
A capped bet costs its owner about four times the CPU, and a read of the index for an account that has left the cache of totals. [The figures](../capped-markets.md#a-hot-capped-market-on-a-starved-owner).

## Fix
None but that cache, which is enough for fewer accounts.

## Test
`TestAHotCappedMarketOnAStarvedOwnerAtThePeak`, whose capped half is expected to fail. It runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed.

## Cost
None yet.
