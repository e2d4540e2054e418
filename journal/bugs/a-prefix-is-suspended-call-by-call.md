# A suspension by prefix sent one call after another

**Mended.** Each market takes bets until its turn comes.

## How it showed

In an independent test of `2920495c`, 100,000 markets took about 6 s on an idle cluster, and a million took 61 s. The manual then promised about a second for 100,000.

## Cause

The client waited for each call of 1,000 changes, a round trip between the regions, before it sent the next. So did a close and a reopen.

## Fix

It keeps eight calls open. After one fails it sends no more, and waits for the open ones, so that it reports all that they changed.
It still lists every market first, so a list that fails changes nothing.

## Test

`TestASuspensionByPrefixSendsItsCallsSideBySide`. With the cluster and the command on the same three cores, 100,000 markets then took 2.6 s.

## Cost

Another token's suspension may wait behind 8,000 changes, spread over the shards, where it waited behind 1,000.
