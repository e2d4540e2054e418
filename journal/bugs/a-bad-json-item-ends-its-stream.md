# One item that did not fit its type ended a JSON stream

**Mended.** The good items beside it got no answer, although [the API](../../docs/api.md) says that a bad item fails alone. None was placed.

## How it showed
A tester of the clients found it with real nodes, with `"side":"BACK"` and with `"price":2.5`.

## Cause
A message was decoded whole, and any error ended the stream.

## Fix
If that fails, its items are decoded one by one. One that does not fit is refused, with its tag and key if those can be read. A message that is no list of items still ends the stream.

## Test
`TestAJSONItemThatDoesNotFitItsTypeFailsAlone` and `TestJSONThatIsNoBatchStillEndsItsStream`.

## Cost
Such a message is decoded twice.
