# A long file took only 64 accounts' turns

**Mended.** A file with `#007` and a few of its lines with `7` could both be paid, if they ran at the same moment in different batches, each under its own total. No release has this.

## How it showed
We worked it out from [the fix](files-shared-no-turn.md), and wrote its test.

## Cause
A file took the turns of the 64 accounts whose hashes were least. A whole copy took the same ones, but a single line mostly shared none.

## Fix
[All such deposits share one rota again](../turns-of-files.md#one-rota-for-all-deposits). The sample, the accounts' rotas and the giving way are gone.

## Test
`TestAFewLinesOfACopyInAnotherBatchThatOvertakeALongFileAreSeen`, with the excerpt as a file of deposits and as one of `books resend`.

## Cost
Such files run one at a time, as in `88e2db18`, and [can need a store](a-file-of-deposits-needs-a-store.md).
