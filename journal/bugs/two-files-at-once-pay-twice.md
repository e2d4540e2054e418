# A file and its saved copy that run at once both pay

**Open.** Both commands exit 0. Every earlier build that reads such files has this.

## How it showed
An independent test started `account deposit --file` twice at the same moment, with the request id `007` in one file and `7` in the other. The account got both.

## Cause
[A file must explain the ledger's payments](../repeats-in-files.md), but the command checks that before it sends anything, and each payment is decided alone. So two commands can both finish their checks before either pays.
Two runs of the same file are safe, since they have the same keys.

## Fix
None has been tried. A second check after the first line would only bound the loss. To end it, the ledger must refuse a payment whose market or account has had another file's since the check.

## Test
`TestAFileAndItsSavedCopyThatRunAtOncePayOnce`, which is expected to fail.

## Cost
Whoever pays from files must run one at a time for each market or account.
