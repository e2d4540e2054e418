# With old disks in every site, elections went round for ever

**Mended.** After every site was rolled back, `status` said that no bet was lost and that the nodes would elect by themselves, and they never did.

## How it showed
All three sites' disks were copied under load, the witness's last, and put back later. There were 164 epochs in four minutes. Bad disks in two sites are beyond what Homeward survives, but the advice was false.

## Cause
The witness had the longest log, so it won each election by everyone. But it had trimmed entries that neither region had, so it could commit nothing. The rule that such a witness does not stand applied only after `recover`.

## Fix
It always applies (`core/shard/recover.go`: `stranded`). After 2 s the witness says why, `status` says that bets are lost, and `homeward recover --accept-loss` goes on without naming a node. Unless the witness's copy is the newest, nothing can tell that every disk is old.

## Test
The script `old-disks-in-every-site`, and `TestOldDisksInEverySiteWaitForAnOperatorToAcceptTheLoss`.

## Cost
None.
