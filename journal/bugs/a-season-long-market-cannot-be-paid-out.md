# A sparse market whose volumes are in S3 cannot be voided, or paid out from a file

**Open.** Running the command again gets no further.

## How it showed

An independent test of large jobs spread 8,000 bets among a million on another market, and let the volumes be evicted. With stores that answered in 20 ms, `market payout --file` never finished. With no delay it paid at once.

## Cause

The command first reads the market in pages of 1,000. A node fetches such a page one record at a time, and throws away what it has after 2 s.

## Fix

None has been tried. The node could answer with the part that it has, or the client could ask for less after a failure.

## Test

`TestASparseMarketIsReadFromADistantStore`, which is expected to fail. It plays the client against a stand-in for such a node, so a fix in the node needs another test.

## Cost

The market's escrow stays held.
