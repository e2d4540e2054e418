# In gRPC, one item with an unknown field ended its whole stream

**Mended.** The good items beside it got no answer, so a client that sent them again, as the pages say, looped for ever.

## How it showed
An independent test of stock clients sent three bets in one message, of which the second had a field 99.

## Cause
The check for unknown fields failed the whole message. Only JSON had a way to fail one item.

## Fix
Such an item is cut down to what names it and marked, as in JSON, and so is invalid alone. One function now finds unknown fields, for the gateway and the export.

## Test
`TestAnItemWithAFieldOfANewerClientFailsAlone`.

## Cost
None for a message that has no unknown field.
