# `books check` named causes that it did not know

**Mended.** Either line could lead an operator to pay a second time by hand.

## How it showed
Two independent tests of corrections across a salvage. In one, `--keys` listed as undone a reversal that stood. In the other, a market had lost a reversal, and the check said that it "had paid out stakes that were lost", and that no money was made.

## Cause
A reversal's own charge and the undoing of a credit have the same kind of entry, and only `recordKind` tells them apart. The line about an overdrawn escrow was written before there were reversals.

## Fix
A rebuilt charge is not named, and no longer counts against the sum at which the search stops. An overdraft's line gives both causes, and the last line says that the books balance only with it.

## Test
`TestAReversalThatStandsIsNotNamedAsUndone` and `TestAnOverdraftIsNotPutDownToLostStakesAlone`.

## Cost
None.
