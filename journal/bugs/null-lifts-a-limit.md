# A null lifted a limit, or dropped an exclusion's end

**Mended.** A customer who asked for a lower limit could end with none.

## How it showed

An independent test of a JavaScript client found it. A form's "20,00" became NaN, which JSON writes as null. `SetAccountLimit` took that for no amount, and so for a lifting. An unreadable date likewise dropped an exclusion's `until`, or a bet's `notAfter`.

## Cause

Protobuf's JSON takes null for a field that was left out. [An earlier fix](nothing-is-taken-for-a-default.md) made an exception for one field of one request.

## Fix

A node refuses a null anywhere in a request, and names the field. On a stream only that item fails. The exception is gone.
The TypeScript SDK already refused one in a write, and now does in a read and in the feed. Go and Java cannot send one.

A list of the fields where it matters was weighed, and not built. It would have to include every version, bound and cursor, and the next field would be missed again.

## Test

`TestNoFieldOfAnyMessageMayBeNull` walks the whole schema. The TypeScript SDK has its own.

## Cost

A JSON client that writes null for what it does not set must leave those fields out.
