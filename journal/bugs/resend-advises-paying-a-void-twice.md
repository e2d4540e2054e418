# `books resend` advised a write-off that returned a stake twice

**Mended.** `books check` passed afterwards.

## How it showed
An independent test restored a backup from before a void, and before the withdrawal of the stake that it returned. The command said to write the shortfall off, and the manual said to void again.

## Cause
The file could not list a void, so its money came only after the withdrawals that needed it. The advice named only deposits and payouts.

## Fix
A line may be a `void`. The command closes its market during the halt, and gives every bet back after the listed releases and before any withdrawal. The advice names all four sources of money.

## Test
`TestResendMakesALostVoidBeforeTheWithdrawalThatItPaidFor`.

## Cost
Each void reads its market's records. Nothing can show that a file lacks a line.
