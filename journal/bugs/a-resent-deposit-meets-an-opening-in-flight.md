# A resent deposit was judged as a new one while its loss's opening was in flight

**Mended.** No release had it, and it was not seen on real processes. `books resend` waits until every shard has reconciled.

## How it showed
`FuzzFunds` found the ledger rejecting a resent deposit for a limit, where its model accepted it.

## Cause
The excuse began when the Opening was applied, and a draft can inherit an Opening before that.

## Fix
A draft that has one in flight excuses deposits too. A withdrawal or a draw still needs it applied, since its excuse depends on what the loss took back.

## Test
That input, in the corpus of `FuzzFunds`.

## Cost
None.
