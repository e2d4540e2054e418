# A renewal ended a wider suspension

**Mended.** A bet was accepted while a suspension by prefix should have held.

## How it showed
An independent test of stops suspended a prefix. The same token then gave one of its markets a blanket suspension that named the version, and reopened that.

## Cause
Such a suspension took the place of any blanket one of its token.

## Fix
Their request ids must also be the same as far as the last colon, as those of two prefixes are not.

## Test
`TestARenewalEndsNoSuspensionOfAnotherSeries`.

## Cost
The ids of `2920495c`'s command have no colon, so its suspensions still renew each other, whatever their prefixes.
