# `books resend` took a blanket suspension for a listed one

**Mended.** It succeeded without the listed suspension, so the blanket's end would have opened the market.

## How it showed
A reading of `judgeConflict` suggested it. A test then listed a suspension under a blanket one's key, and the command succeeded.

## Cause
A conflict is excused if the key's record differs only in having named a version. The comparison left out the blanket mark, which no line can ask for.

## Fix
Such a line is a conflict, unless its market is closed. An account's changes have no such mark.

## Test
`TestResendTakesNoBlanketSuspensionForAListedOne`.

## Cost
A file that lists a surviving blanket suspension fails until that line is taken out.
