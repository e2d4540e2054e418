# `books check` passed during the hold if every account had been lost

**Mended.** No release had it.

## How it showed
An independent test of the hold noted it as a lead.

## Cause
The check ignored the hold in a ledger with no funded account, to spare clusters that have only plain ones. But a loss that takes every first deposit leaves just such a ledger.

## Fix
The exception is gone.

## Test
`TestAHoldFailsTheCheckThoughEveryAccountWasLost`.

## Cost
A cluster with only plain accounts that runs `books check` needs `books resend --nothing` after a loss.
