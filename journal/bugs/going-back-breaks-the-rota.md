# Going back to `88e2db18` broke the rota of deposits

**Mended.** No release has this. Every later file with numbers for ids restarted both regions' nodes, again and again, and upgrading again did not cure it.

## How it showed
An independent test of files upgraded the regions, let them thin the index over a file's turn, went back, and let them thin again. The next file met "it has no way to position 1".

## Cause
To [spare a store](a-file-of-deposits-needs-a-store.md), a thin index kept the rota's links, and so had no pointer for it. `88e2db18` dropped those links, and wrote no pointer either, since the row had been thinned before.
What a thin index keeps is part of its format, and we had changed that with no new number.

## Fix
The change is undone. With both links and a pointer, each new mark would have followed the pointer to a store all the same.

## Test
`TestTheRotaOfDepositsIsThinnedLikeAnyMarket`.
