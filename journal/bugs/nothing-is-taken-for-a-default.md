# An empty id or a null amount was taken for the default

**Mended.** A repeated command bet or released again, and a sum that was not a number released a whole bet.

## How it showed

Independent tests of the commands and the API found it. `bet place M A ""` charged at each run, and `bet release --amount` with no id released at each.
`"amount": null`, as JavaScript writes NaN, released all that was left. `export --out ""` wrote to standard output.

## Cause

A value that was given but empty could not be told from one that was left out.

## Fix

An empty request id, `--halt`, `--out`, `--postgres`, `--schema` or `--after` is refused. `--amount` needs `--request-id`. A release whose amount is null is `invalid_argument`, alone or on a stream.

## Test

`TestAnUnsetVariableIsNotTakenForNone` and `TestANullAmountReleasesNothing`.

## Cost

A client that wrote null to release everything must leave the field out. Null went on meaning absent in every other field, [which was a mistake](null-lifts-a-limit.md).
