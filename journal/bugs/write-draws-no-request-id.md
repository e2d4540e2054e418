# In TypeScript and Java, `write` drew no request id

**Mended.** A suspension without one was invalid, although the page says that it is given one.

## How it showed
An independent reading of the SDKs. A test then showed it.

## Cause
Each named method drew its own, and a market's status has no named method.

## Fix
`write` draws it, by one table. The changes inside a batch are still the caller's to name.

## Test
The scenario `FinalAnswers` of `TestSDKs`.

## Cost
Java finds a bet's id by reflection. That was not measured.
