# A statement's bounds lost their nanoseconds

**Mended.** A program that read on from its last entry's time and one nanosecond got that entry again. With the same time as `before`, it did not get it.

## How it showed
An independent test of statements by time.

## Cause
`since` and `before` were rounded down to the ledger's microseconds, as a deadline is.

## Fix
Both are rounded up. A `notAfter` is still rounded down, which is its safe side. An exclusion's `until` is too, by under a microsecond, since it is a term that a retry must repeat.

## Test
`TestTheBoundsOfAStatementKeepTheirNanoseconds`.

## Cost
None.
