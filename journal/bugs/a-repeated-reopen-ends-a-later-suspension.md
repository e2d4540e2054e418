# A repeated `reopen --prefix` ended a later suspension

**Mended.** A bet was accepted while its match was suspended for a second goal.

## How it showed
Suspend a prefix, reopen it, suspend it again, and repeat the reopen, which the manual called safe to run again. The markets opened.

## Cause
Without `--suspension`, the command ended whatever had been made with that prefix before it began, and `--blanket` did so for every prefix. A repeat begins later, so no clock can tell it from the second goal's own reopen.
Five earlier fixes had each narrowed the guess, by prefix, token, time and records. None could remove it.

## Fix
A reopen names what it ends. Without `--suspension`, `reopen --prefix` lists the command for each suspension and exits 1, as `reopen --all` does for halts. `--blanket`, `ReopenBlanket` and the guessing are deleted.

The siblings were tried too. A market's reopen, and an account's after an exclusion or a freeze, must name a version, and versions only rise. A halt's end names an id that cannot be used twice.
One did have the fault: `--suspension` took the id of a merged suspension, such as `prefix:10:*`, under which later ones may be merged too. It is now refused.

## Test
`TestNoRepeatedReopenEndsALaterStop`, `TestAReopenByPrefixMustNameItsSuspension` and `TestAMergedSuspensionIsEndedOnlyByItsVersion`.

## Cost
A script must keep the id that `suspend --prefix` prints. A suspension that has none, because it was merged or is from before protocol 13, is ended market by market, with the commands that the list prints.
