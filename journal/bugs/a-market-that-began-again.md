# A market that `2920495c` opened again may not know its earlier bets

**Open.** While such a market stays open, a retry of a bet from before its first close can be accepted again. This build opens no market twice.

## How it showed

In a test of the replay that follows [the upgrade](../runs-of-format-6.md). The old build's index had [hidden a closed market](a-long-row-spoils-the-index.md), and a client then repeated its creation, which was accepted.

## Cause

A replica applies a creation without reading its disk. If the market is still in its cache of closed ones, it keeps the earlier keys. If not, the creation looks like any other, and searches go back only as far as that.

## Fix

In part. Once the market is closed, and has been loaded from its rows, all of its keys are found. `backup --verify` fails for a ledger with such a market, so the operator can close it and restart the nodes.

Every creation that is replayed could leave its market in doubt until a search, as a rejection at position 1 does. That was not built. After the upgrade it would hold for every live market of every cluster, and the first
failover would search the disk for each of them.

## Test

`TestAMarketThatIsOpenAgainKnowsItsEarlierKeys`, which is expected to fail. `TestAMarketThatWasOpenedAgainKeepsBothItsSetsOfKeys` passes.

## Cost

Two more effects of the old build's second records follow from the code, and have not been run. A retry gets the second record for as long as that is among the newest entries, which a replica keeps in memory.
And the export to PostgreSQL, whose key is a market and a position, stops at a position that repeats.
