# An export stopped for good at a repeated position, and a large cluster's cursors did not fit a request

**Mended.** Nothing was lost or repeated.

## How it showed
Both were read in the code, and then shown by the tests below. PostgreSQL refused the records of [a market that had begun again](a-market-that-began-again.md).
And with 1,024 shards in each home, a request that carried on a read of the feed or of the log was too long. The SDKs get round that by asking for a new end, but other clients were refused.

## Cause
The table's key was a market and a position. The limit of 64 KiB had room for one cursor, and such a request has two.

## Fix
The first repeat adds `decided_at` to the key, in the same transaction, so only such a ledger's schema changes. A record that is written twice is still refused. Those two requests may have 256 KiB.

## Test
`TestAMarketThatBeganAgainIsExportedWhole` and `TestTheFeedTakesACursorAndAnEndOfTheLargestCluster`.

## Cost
The new key locks the table while it reads every row, once. `trial_balance` then shows that market with more records than positions.
