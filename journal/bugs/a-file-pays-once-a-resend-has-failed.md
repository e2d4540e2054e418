# A file pays once `books resend` has failed, and its next run pays on top

**Open.** A lost payout of 400 and its correction of 450 are both paid. The correction and the mended `books resend` both exit 0. `88e2db18` has this.

## How it showed
An independent test of the turns left a corrected file waiting out a loss's halt, and gave `books resend` a reversal with a mistyped id. That ended the halt, stopped at the bad line before its payouts, and gave up its turn.
The correction was then checked against a market that lacked the 400, and paid. The mended file put the 400 back.

## Cause
`Turn.awaitEndOfLoss` waits for the halt, and not for the hold. But `sendInOrder` must end the halt before it sends payouts, so from then on only its turn keeps files out.

## Fix
None was tried. To try: have files wait for the hold to end, which a cashier must then be able to see. That would also close [the way round a halt that is ended by hand](a-loss-can-take-a-batchs-keys.md).
Keeping the failed run's turn is not enough: the mended file has other lines, and so would need `--stopped`, and may list markets that the first did not.

## Test
`TestNoFileIsPaidBetweenAResendThatFailedAndItsNextRun`, which is expected to fail. It starts the correction after the failure, where a waiting one would be checked.
