# A sparse market whose volumes were in S3 could not be voided, or paid out from a file

**Mended.** Running the command again got no further, so the market's escrow stayed held.

## How it showed

An independent test of large jobs spread 8,000 bets among a million on another market, and let the volumes be evicted. With stores that answered in 20 ms, `market payout --file` never finished. With no delay it paid at once.

## Cause

The command first read the market in pages of 1,000. A node fetches such a page one record at a time, and refuses it after 2 s.
It then went on fetching for 18 s more, in one of the shard's two places for such pages. So even a short page failed meanwhile.

## Fix

The Go SDK sizes its pages by how long they take, from 1,000 records down to 16 and back, for markets and for statements. While they are short it asks for only two at once.
A node reads a page from a store 32 steps at a time, and drops it once its call has been refused.

We did not have the node answer with what it has. It reads backwards, so that is the page's end, and a client that takes a short page for the last would miss records.

## Test

`TestASparseMarketIsReadFromADistantStore`, `TestAStatementIsReadFromADistantStoreAndThenAtFullSpeed`, `TestAPageThatWasRefusedStopsReadingTheStore` and `TestAPageFromAStoreIsWholeAfterItsPauses`.
The first case was then paid at the first try, in a run of 113 s that included placing its bets.

## Cost

A reader loses up to 4 s in finding the size, and as much more before it gives up on a cluster that is down.
A page takes up to 16 requests, or 32 for a statement, however short it is. So a store must answer in about 100 ms, or 50 ms.
