# A halt that was denied stopped every market

**Mended.** The answer `unauthenticated` says that nothing was recorded, so nobody ended the halt.

## How it showed

An independent test revoked a token, and sent a halt with it 60 to 215 ms later.

## Cause

`Halt` and `Resume` each submit twice, and each submission judges the token afresh. The second one's refusal was passed on as final.

## Fix

An exchange remembers that it has submitted a write. From then on a revoked token is answered with `unavailable`. That is in `submit`, so it covers every method with several steps.

## Test

`TestAHaltOrAResumeThatHasBegunIsNeverDenied`.

## Cost

None.
