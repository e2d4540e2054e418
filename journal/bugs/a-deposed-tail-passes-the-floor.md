# A deposed owner's tail passed for the log that a recovery had counted

**Mended.** `recover --accept-loss` gave up an answered bet that a remaining node had, where it should have waited for that node. It took one more failure while the command ran.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

A reviewer of [the fix before](a-deposed-tail-lowers-the-floor.md) found it. North-1 is deposed with a tail up to entry 13. South answers a bet in the next epoch, and after a power cut only the witness has that, at entry 6.
The witness is named, for another shard's data, and dies after the survey. North-1 was elected, and the bet was resolved as aborted.

## Cause

The permission said entry 6 of epoch 2, and the nodes refused only a log that was shorter. A longer one of an earlier epoch passed.

## Fix

If the survey sees such a log, the permission also names the latest epoch in which a log ends that could be kept (`KeptLog.least_epoch`). No replica stands or votes for a recovery from a log that ends earlier.
That cannot be the epoch which it already names: only a witness that no log reaches may know of that one.

## Test

`TestADeposedOwnersTailDoesNotPassForTheLogThatWasCounted`. `reseat.pml` (in `ccb1f64`) has the floor, but no deposed owner's tail.

## Cost

One more field in the request, which earlier releases ignore. If the later log is really gone, the command must be run again.
