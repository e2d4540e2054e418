# `recover` was agreed to, and nobody stood

**Mended.** A shard stayed stopped until the lost region returned, while `status` went on advising the same command. No record was lost.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

With real processes, when a region returned for a moment after a recovery, the power failed everywhere, and that region was recovered with the witness. In one run the
witness had entries 396 and 397, north-1 had up to 396, and north-2 had 327, from the era before. In another, north-2 still had a log that a recovery had given up.

## Cause

A vote does not count if the voter's log [has been through a recovery that the candidate's has not](recoveries-share-an-epoch.md), unless loss is accepted. With a region
lost, every vote is needed. The command knew nothing of that rule, so it saw no loss to accept, and `--accept-loss` changed nothing. There were three ways in:

1. The witness had the latest log, and had trimmed the laggard's era, so it could not tell that this era was its own past.
2. A voter had won a recovery, and the power had failed before another had its grant.
3. A voter had the log of a recovery that a later one had given up.

## Fix

For the first, a replica that seeks an owner names a [landmark](ledgers-of-the-same-epochs.md) that was written in its era. A witness keeps those as it trims, and counts the vote if it has that one.
That missed a laggard that is itself a witness, so [the regions now list their eras](a-witness-disowns-lagging-witnesses.md) too.

In the others the logs really differ, and nothing on the remaining disks says which recovery was the later. The replica that would win now says so, and the command lists
the shard and asks for `--accept-loss`. It does not if most voters are of the other era, for then that replica is the one to stop.
In the third case that let chance pick the ledger, so the command [now refuses](chance-chose-between-two-ledgers.md) until one side is emptied.

To count every voter whose log ends before the witness's begins would be simpler. But a witness that had been given up could then win, and have the true log set aside.

## Test

`TestAWitnessCountsTheVoteOfALaggardWhoseEraItHasTrimmed`, `TestAWitnessPlacesAPeerOnlyByALandmarkOfItsOwn`, `TestRecoverAsksForConsentIfAWitnessCannotPlaceALaggard`,
`TestRecoverGoesOnBesideTheWinnerOfARecoveryThatWasCutShort` and `TestRecoverGoesOnBesideALogThatWasGivenUp`.

## Cost

A new kind of report under protocol 10, about 10 bytes longer. Before that protocol the first case needs `--accept-loss` too, although nothing is lost.
