# A salvage of copied disks takes an earlier salvage's file

**Open.** If `books resend` is run without `--loss`, a withdrawal from between the two salvages can be made again.

## How it showed
By reading, while [the same fault of restores](a-second-restore-takes-the-old-file.md) was mended. It has not been shown on real processes.

## Cause
A ledger's first salvage needs no name. If the salvaged ledger is lost whole, and disks from before that salvage are salvaged in their turn, no node that is left knows of the first.

## Fix
None. The cure is to drop the exception in `survey.Generation.CheckLoss`. That would refuse every command line that follows the pages of `88e2db18`, to guard against a case that needs old disks, and no node of the newer ledger in reach.

## Test
`TestACommandLineFitsOnlyOneSalvageOfCopiedDisks` is expected to miss. It also requires that a run which gives `--loss` is protected.

## Cost
The manual says always to give `--loss`, and `salvage` and `status` print it.
