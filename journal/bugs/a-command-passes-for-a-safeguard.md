# Two commands passed for what they had not done, and an old role gained a right

**Mended.** None changed a balance.

## How it showed

An independent test of the back office found each.

- `account reopen` of a debtor exited 0, and the account stayed frozen.
- `account exclude --until` took a date that had passed, as after a mistyped year. The exclusion could then be ended at once.
- A token with the old role `funds` could exclude a customer until 9999, which no admin can undo. That role was to gain nothing.

## Cause

The commands looked only at the entry's outcome. Roles were judged by method, and `until` was added to an old one.

## Fix

The reopen exits 1, and names the debt. The exclusion is refused before it is sent, unless its key has an entry. The API still takes a past `until`, since a retry or a resend may come after it, and an exclusion must not wait for a clock.
An `until` needs the role that a limit does.

## Test

`TestACommandDoesNotPassForASafeguardThatItHasNotMade` and `TestOnlyComplianceGivesAnExclusionAnEnd`.

## Cost

A program that sends `until` with a `funds` token needs a `compliance` one.
