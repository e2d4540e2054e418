# After `--accept-loss`, a shard took no bets until its log had its old length again

**Mended.** The recovery elected an owner that took no bets for up to an hour, while its status said nothing was wrong.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, when one region was lost for good while the other was rebuilding an empty disk.

## Cause
The rebuilding replica had been told to wait for an entry at the end of the old log. It went on waiting for that index, and filled the gap with padding at about 2,300 entries a second.

## Fix
A replica that is rejoining becomes a suspect again when it enters another era, and is vouched for afresh (`trust.enter` in `core/shard/vouch.go`). An owner that is not yet vouched for now says so.
The simulator's referee likewise lets a later era name another entry, and checks it as it did the first.

## Test
`TestARecoveryDoesNotWaitForAnEntryThatItGaveUp`. [release.pml](../../model/release.pml) has the new step under `RECOVER`.

## Cost
If a recovery is begun and fails, such a replica must be vouched for again.
