# Two ordinary files waited for each other's turns

**Mended.** No release had it. Nothing was paid twice, but one or both were refused after 15 s.

## How it showed
An independent test of the accounts' turns started two files of deposits together, with distinct numbers for ids and some customers in common.

## Cause
A run took its batch's turn and its first account's in order, and the other 63 side by side. It held those that it got while it waited for the rest.

## Fix
At first, a run that found one of the 63 taken left all of its turns and began again. [The accounts' rotas have since gone](../turns-of-files.md#one-rota-for-all-deposits), and that with them: a file of deposits takes two turns, in one order.

## Test
`TestFilesThatShareSomeAccountsAreBothPaid`.
