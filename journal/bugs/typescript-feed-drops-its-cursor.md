# TypeScript's `readFeed` dropped a misspelt cursor

**Mended.** It takes a mistake that no compiler has checked.

## How it showed
An independent test of clients called `readFeed({cursor})`, and got the whole feed again with no error.

## Cause
The field is `after`. Encoding drops unknown fields, and only writes were checked for them.

## Fix
`readFeed` refuses an unknown field as `invalid`. Other reads still drop one.

## Test
"a feed whose cursor is misspelt does not start again from its beginning", in `sdk/typescript/test/goaway.ts`.

## Cost
None.
