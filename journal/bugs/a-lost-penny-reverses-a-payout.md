# A lost bet of 1 reversed a payout of 2,000,001

**Mended.** If a salvage or a restore lost a stake from both of its logs, an answered payout could be taken back whole. Chance decided which, and its key stayed rejected.

## How it showed
An independent test of funds lost a bet of 1. A test of the aftermath restored one store eight times, and had from 2 to 16 releases and payouts reversed.

## Cause
A rebuilt release or payout had to fit the escrow, and the offers come in any order.

## Fix
It is accepted whatever the escrow has, since its money has been credited already. The escrow may so be left in debt, as an account may, and `books check` names it. A new release or payout must still fit.

## Test
`TestALostPennyReversesNoPayout`. The simulator, the model and the check of the promises all had the rule that no escrow is negative. They now excuse only a loss.

## Cost
After a loss, `fundedEscrow` can be negative. A build before protocol 13 refuses such a record. Nothing can be paid into a closed market, so one that is in debt stays in memory and in `books check`.
