# A page of actions after a huge position held old ones

**Mended.** `ListActions` with an `after` within 100 of 2^64 returned actions from the start of the list, and not an empty page.

## How it showed
By reading, and then in a test. No command sends such a position.

## Cause
The node added the size of a page to `after` to see whether there were more, and the sum wrapped.

## Fix
It subtracts instead.

## Test
`TestHistoryAfterTheLargestPositionsIsEmpty`.

## Cost
None.
