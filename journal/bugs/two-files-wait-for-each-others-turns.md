# Two ordinary files waited for each other's turns

**Mended.** No release had it. Nothing was paid twice, but one or both were refused after 15 s.

## How it showed
An independent test of the accounts' turns started two files of deposits together, with distinct numbers for ids and some customers in common.

## Cause
A run took its batch's turn and its first account's in order, and the other 63 side by side. It held those that it got while it waited for the rest.

## Fix
A run that finds one of the 63 taken leaves all of its turns, pauses for up to a second, and begins again under a new name. Once its 15 s are spent it waits as before, so that its refusal names the other run. To take all 64 in order would cost every such file two round trips for each.

## Test
`TestARunThatFindsALaterAccountTakenLetsGoOfTheOthers` has a rival take one turn during the run's check.
`TestFilesThatShareSomeAccountsAreBothPaid` races two files. Without latency they seldom meet, and it once passed with the fix taken out.

## Cost
A file that gives way is checked again.
