# An earlier loss's file ended a later loss's hold

**Mended.** The later loss's withdrawals could then be made again, and its excluded customers could bet.

## How it showed
A review of the design salvaged twice, and ran the first `books resend` again, as a job's retry would. The ledger had every line, so it exited 0.

## Cause
Nothing said which loss a file was for. `ResumeFunds` ended the hold of whichever generation was running.

## Fix
`ResumeFunds` and each resent request name their loss, and the gateway refuses any but the newest. The command checks `--loss` before it sends anything. The name may be left out if the cluster's only loss is a salvage.

## Test
`TestAnEarlierLosssFileEndsNoLaterHold`.

## Cost
From the second loss on, and [after any restore](a-second-restore-takes-the-old-file.md), the command needs `--loss`. `salvage`, `restore` and `status` all print it.
