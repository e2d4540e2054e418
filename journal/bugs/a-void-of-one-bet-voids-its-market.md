# A `void` line about one bet voided its whole market

**Mended.** That kind of line was never released.

## How it showed
An independent test gave `books resend` a `void` with one bet's id and amount. It closed the market, gave back all ten stakes, and exited 0.

## Cause
A change of status has no use for those fields, so they were passed over.

## Fix
A `void`, `close`, `suspend`, `exclude` or `freeze` is refused if it has an amount, a bet or a cause. Nothing is sent.

## Test
`TestAMistakeNamesItsLine`.

## Cost
None.
