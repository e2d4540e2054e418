# Old and new commands shared no turn across batches

**Mended.** No release has this. If `88e2db18`'s command and a newer one deposited a file and its respelt copy at the same moment, under two batches' names, both were paid in full and exited 0.

## How it showed
An independent test of the turns started the old command with `007` and the new one with `7`, for 200 accounts. With one `--batch` for both, they paid once.

## Cause
`88e2db18` takes the one rota of all deposits. That [needed a store](a-file-of-deposits-needs-a-store.md), so newer commands took [the accounts' rotas](files-shared-no-turn.md) instead, which it does not know.

## Fix
New commands take [that rota](../turns-of-files.md#one-rota-for-all-deposits) too, and before their batch's, as the old one does.

## Test
`TestAFileOfDepositsWaitsForAnOlderCommandInAnotherBatch`. It writes the old command's marks and its deposit, since that program's race cannot be arranged from outside.
