# In Go, the longest `Patience` gave every call up at once

**Mended.** So a program that asked to wait for ever had each write in doubt.

## How it showed
An independent reading of the SDK. A test then showed it.

## Cause
The deadline overflowed, and so did a `HedgeAfter` of that size.

## Fix
Both are cut to ten years. TypeScript and Java already refuse what their timers cannot hold.

## Test
`TestTheLongestDurationsMeanForEver`.

## Cost
None.
