# A restore passed over a second history that lay only in old pieces

**Mended.** Its bets were left out, and the command exited 0.

## How it showed
By reading the planner. Every disk is put back, the receipts from before are overwritten or removed, and the cluster goes on for two more volumes.

## Cause
Only the last two folders of pieces were listed, since older ones should repeat the volumes.

## Fix
`restore` and `verify` list every folder, and hold the end of each run of pieces against the kept chain. A salvage does not: every shard is stopped meanwhile, and the disks have chosen its history.

## Test
`TestAHistoryThatLiesOnlyInOldPiecesIsSeen`.

## Cost
One listing and a few small reads for each volume whose pieces have not expired.
