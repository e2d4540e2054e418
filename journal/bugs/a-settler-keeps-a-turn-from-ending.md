# A settler kept a cashier's turn from ending

**Mended.** No release has this. `--stopped` then wrote one key for ever, with no pause.

## How it showed
An independent test read a killed run's mark in the feed, and sent a payout under the key of the mark that would end its turn.

## Cause
The payout was rejected, which used the key. The writer took that record for its own, and the reader passed over it.

## Fix
A gateway refuses a payout on the markets that keep deposits' turns. A writer that finds another record under its key spells the mark in another way.

## Test
`TestNoSettlerCanMarkTheTurnsOfDeposits` and `TestAPayoutUnderAMarksKeyKeepsNoTurnFromEnding`.
