# Old and new commands share no turn across batches

**Open.** If `88e2db18`'s command and a newer one deposit a file and its respelt copy at the same moment, under two batches' names, both are paid in full and exit 0. Two old commands pay once, as do two new ones.

## How it showed
An independent test of the turns started the old command with `007` and the new one with `7`, for 200 accounts. With one `--batch` for both, they paid once.

## Cause
`88e2db18` takes the one rota of all deposits. That [needed a store](a-file-of-deposits-needs-a-store.md), so newer commands take [the accounts' rotas](files-shared-no-turn.md) instead, which it does not know.

## Fix
None was tried, and [the upgrade step](../../CHANGELOG.md#upgrading) says not to run both at once. To try: once protocol 15 is in force, have nodes refuse a mark that asks for the old rota, so that an old command sends nothing.
Until then new commands would take that rota too, and so could need a store again.

## Test
`TestAFileOfDepositsWaitsForAnOlderCommandInAnotherBatch`, which is expected to fail. It does not run the old program, whose race cannot be arranged from outside. It writes that command's mark and then its deposit, and the new command pays between the two.
