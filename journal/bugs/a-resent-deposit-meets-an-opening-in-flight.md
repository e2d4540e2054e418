# A resent deposit was judged as a new one while its loss's opening was in flight

**Mended.** It was a fault of the check. No node could meet it.

## How it showed
`FuzzFunds` found the ledger rejecting a resent deposit for a limit, where its model accepted it.

## Cause
The excuse began when the Opening was applied, and a draft can inherit an Opening before that.

## Fix
A shard decides nothing of a funded account until it has applied its Opening, and the ledger's scenario now waits as well. At first the draft was made to excuse deposits while one was in flight, which no request could reach.

## Test
That input, in the corpus of `FuzzFunds`.

## Cost
None.
