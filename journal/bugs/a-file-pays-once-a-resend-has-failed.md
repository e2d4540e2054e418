# A file paid once `books resend` had failed, and its next run paid on top

**Mended.** A lost payout of 400 and its correction of 450 were both paid. The correction and the mended `books resend` both exited 0. `88e2db18` has this.

## How it showed
An independent test of the turns left a corrected file waiting out a loss's halt, and gave `books resend` a reversal with a mistyped id. That ended the halt, stopped at the bad line before its payouts, and gave up its turn.
The correction was then checked against a market that lacked the 400, and paid. The mended file put the 400 back.

## Cause
Files waited for the loss's halt to end, and not for its hold. But `sendInOrder` must end the halt before it sends payouts, so from then on only its turn kept files out.

## Fix
`ListHalts` says whether funds are on hold, and files wait for that too. The flag travels between nodes in a field that the answer to a list left unused, so no format changes.
A ledger of plain accounts may end the halt by hand and stay on hold for good. So payouts to plain accounts wait for the hold only once `books resend` has asked for its turn. A file with a funded account always does.
At first only deposits always did, and a second independent test ended a funded ledger's halt by hand, and had a correction paid before the lost payout.

To keep the failed run's turn would not do. The mended file has other lines, and so would need `--stopped`, and it may list markets that the first did not.
Nor would that command's own marks alone: to read that it has finished would need a store from `keep_local` after any loss.

## Test
`TestNoFileIsPaidBetweenAResendThatFailedAndItsNextRun`, for funded and plain accounts, and for a market that only the mended file lists. `TestOnlyFundedFilesWaitForAHoldWhoseHaltWasEndedByHand`.

## Cost
After a failed `books resend`, no file is paid, and `market reverse` and `market resettle` are refused, until one has succeeded.
