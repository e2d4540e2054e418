# Reads of a market with many removed selections broke a stock gRPC stream

**Mended.** Nothing was lost, but the same reads failed again when they were resent.

## How it showed
An independent test of the limits removed 256 selections with long numbers, and read that market in batches. One message had 5.4 MB, and the client ended the stream. A page of `ListMarkets` could be as large.

## Cause
Messages were bounded by a count of records, from before a record could hold a list.

## Fix
Each 64 removed selections count as one more record. A page of markets ends once it has 50,000.

## Test
`TestReadsOfAMarketWithManyRemovedSelectionsFitStockClients` and `TestAListOfMarketsWithManyRemovedSelectionsFitsStockClients`.

## Cost
A few instructions for each answer on a stream.
