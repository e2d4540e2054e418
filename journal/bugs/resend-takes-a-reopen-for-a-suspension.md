# `books resend` took a reopen or an amendment for a listed suspension

**Mended.** It ended the halt although that suspension was not in force.

## How it showed
An independent test of restores lost a suspension, and used its request id again for a reopen that left another in force.

## Cause
The command compared statuses. But a record has the status that it left, which may not be the one that it asked for.

## Fix
An amendment or a reopen no longer passes for a suspension, nor an account's reopen for an exclusion or a freeze.

## Test
`TestResendJudgesASuspensionByItsOwnRecord`.

## Cost
None.
