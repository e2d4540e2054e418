# The TypeScript SDK removed other selections than were meant

**Mended.** Only a program without types could meet it.

## How it showed
An independent test of clients gave `removedSelections: "12"`, which removed 1 and 2 for good. A number or a `Set` removed nothing. A `notAfter` from a library of dates went as 1970,
`Amount: ""` released a whole bet, and a resolve with `Kind` or `kind: null` aborted a bet's key in place of a payout's.

## Cause
[The check of writes](typescript-believes-too-much.md) listed the mistakes that had been seen. It excused any empty string and any name with a `$`, and saw a resolve's key only after its other fields had been dropped.

## Fix
Each field of the schema says what it takes: an array, an object, or its scalar's own type. A timestamp needs `seconds`. A key with no kind may have only the fields of a bet.

## Test
"every kind of field takes only its own kind of value", in `sdk/typescript/test/goaway.ts`.

## Cost
A program that gives a selection or a price as a string, or passes fields of its own to `resolveBet`, must change.
