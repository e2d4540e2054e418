# The SDK reported a creation that may have committed as a failure

**Mended.** `CreateMarkets` returned a time-out, or `ErrDenied` after an earlier attempt, although the markets might exist. The pages promise an `InDoubtError` for every such write.

## How it showed
A tester of the clients saw it by reading, and then a test showed it.

## Cause
The SDK counted as writes only the requests that end in a record under a key.

## Fix
A creation counts too. Its error names the first market of its batch, and says that it is safe to repeat.

## Test
`TestACreationThatGetsNoAnswerIsInDoubt`.

## Cost
`errors.Is` no longer finds the context's error in such a result. It is in `Cause`.
