# A file and its correction were each paid in part

**Mended.** Both exited 1, and neither could then be finished. `88e2db18` has this.

## How it showed
An independent test started a file of payouts, and then a copy with the same keys, corrected amounts and another order. They paid until they met.

## Cause
A turn named a file by its keys alone, so the two shared one.

## Fix
The amounts are part of the name, and so is whether the file is to resettle. The refusal of a held-up file also advised finishing the stopped one, even if that was wrong. It now gives both cases.

## Test
`TestAFileAndItsCorrectionAreNotMixed`.
