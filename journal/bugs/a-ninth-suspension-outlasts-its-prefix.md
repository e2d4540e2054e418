# After nine suspensions of a prefix, its reopen left the markets shut

**Mended.** Each market had to be reopened by hand. No release had this.

## How it showed
An independent test of stops ran `suspend --prefix` nine times. Neither `reopen --prefix` nor `reopen --blanket` then opened the market.

## Cause
The ninth merged the oldest two, and the merged one was never a blanket one.

## Fix
It stays one if both were, and share a token and their request ids as far as the last colon, as those of one prefix do. It takes the later of their times. The SDK ends it after the others.
[Two that differ](a-reopen-of-many-leaves-some-shut.md) lost the mark until later.

## Test
`TestAReopenByPrefixEndsItsSuspensionsThatWereMerged` and `TestAReopenByPrefixEndsNoWiderSuspensionThatWasMergedWithItsOwn`.

## Cost
That reopen takes one more round of changes.
