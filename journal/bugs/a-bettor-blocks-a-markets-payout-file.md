# A rejected bet could block a market's files, or end their turn

**Mended.** `88e2db18` has this.

## How it showed
An independent test of roles placed a bet on the market that keeps the turns, with a request id in the form of a mark. Every file was then refused, and the id was too long for `--stopped` to undo.

## Cause
A mark was read from any record's request id. And only `MoveFunds` kept settlers from the turns of deposits: a call of its own did not, and a reversal aborts a payout's key too.

## Fix
Only an aborted payout of the account `homeward` is a mark. No settler can make one where deposits take turns.

## Test
`TestABetNeitherTakesATurnNorEndsOne` and `TestNoSettlerCanMarkTheTurnsOfDeposits`.
