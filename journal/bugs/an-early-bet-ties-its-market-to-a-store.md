# A bet from long before its market makes that market need a store

**Open.** That one market's creation, and new bets on it, are undecided until either store has answered once. No answer is wrong.

## How it showed

It follows from the design of [the thin index](../thin-index.md), and no run has met it by chance. A bet is rejected because its market is unknown. Its volume is evicted and thinned, a month later or more, and only then is the market created.

## Cause

The rejection is that key's record for ever, so a new bet must first be told from it. The market was not live when the index was thinned, so its links went, and only the volume has the key.
One read of that completes the market's filter. The filter is in memory, so each replica needs the read again after a restart.

## Fix

None yet. The index could keep the links of every market that has never been created. But then each bet on a misspelt market would take 11 bytes of every disk for ever.
Or the creation, whose owner must read that volume anyway, could carry those keys to every replica. That needs a new format of record.

## Test

`TestABetFromLongBeforeItsMarketStopsNoNewOne`, which is expected to fail.

## Cost

Both stores must be out of reach. Every other market takes bets meanwhile, and so would the same market under a new id.
