# TypeScript read a `Date` as 1970, and returned the wrong statement

**Mended.** Only a program that the compiler had not checked could send one.

## How it showed
An independent test of the SDKs asked for the two hours around now, as two `Date`s. It got none of three entries, and no error.

## Cause
Only writes were held to their schema. A `Date` shows no fields, so it went as an empty timestamp. A misspelt field of a read was dropped likewise.

## Fix
One check serves writes, reads and the feed, and the smaller one for reads is gone. `getBet` and `getRemaining` look for a misspelt `kind`, as `resolveBet` did.

That went too far at first. An independent test gave `getEntry` the key of a deposit in doubt, which was refused for its `kind`. So were a bet's key in a read of its market or account, and a record or an entry in any read. `asRead` now drops from those the fields that the read lacks.

## Test
"a read is checked as a write is" and "any read takes a key, a record or an entry that the SDK gave", in `sdk/typescript/test/goaway.ts`.

## Cost
A read with a property of the program's own is now `invalid`.
