# A suspension by prefix sends one call after another

**Open.** Each market takes bets until its turn comes.

## How it showed

In an independent test of `2920495c`, 100,000 markets took about 6 s on an idle cluster, and a million took 61 s. The manual then promised about a second for 100,000.

## Cause

The client lists every market first. It then waits for each call of 1,000 changes, a round trip between the regions, before it sends the next.

## Fix

None has been tried. It could keep several calls open, and begin while it lists.

## Test

`TestASuspensionByPrefixSendsItsCallsSideBySide`, which is expected to fail.

## Cost

About 60 ms for each thousand markets.
