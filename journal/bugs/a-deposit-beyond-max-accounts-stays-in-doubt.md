# A deposit beyond `max_accounts` stayed in doubt

**Mended.** Once a shard had its part of `max_accounts`, a new customer's deposit was undecided, and so was every resolve of it. A cashier who had charged a card could neither credit the money nor safely give it back.

## How it showed
In an independent test of the limits, with `max_accounts = 1000`. `account resolve` ended in doubt for as long as the bound stood.

## Cause
An abort is an entry on the account's statement, so it makes the account exist. The bound on accounts therefore refused resolves too.

## Fix
Resolves may pass the bound by a tenth, which by default is twelve million names for each home. With no bound at all, a program that resolved made-up names could use up the nodes' memory.

## Test
`TestAccountsAndUnpaidMarketsAreBounded`.

## Cost
Up to a tenth more memory for accounts. A name that has been resolved exists, so its next deposit is taken. Beyond the margin a resolve waits until the bound is raised.
`homeward_shard_fullest_ratio` and its alert warn long before that, but `homeward status` does not.
