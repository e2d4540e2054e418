# Suspensions took a page of markets over 4 MiB

**Mended.** A stock gRPC client could not list them. No release had this.

## How it showed
An independent test of stops listed 10,000 markets with eight suspensions each. The page had 5.7 MB.

## Cause
The bounds on a page and on a stream's message counted removed selections, but not stops.

## Fix
A page ends once it has 10,000 suspensions. On a stream, each stop weighs as much as a record.

## Test
`TestAListOfMarketsWithManySuspensionsFitsStockClients` and `TestReadsOfAMarketWithManySuspensionsFitStockClients`.

## Cost
Such a list takes up to eight times as many pages.
