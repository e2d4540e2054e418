# A rebuild waited for a store that it should not need

**Mended.** With no store in reach, a wiped node never caught up if its region had been away for longer than `keep_local`, or if a shard had under 1,024 entries.

## How it showed

An independent test of storage did both. The node stayed at "catching up, 0%", the witness went on standing in, and `status` said to wait.

## Cause

An empty replica skips only as far as the witness has trimmed, which stands still while a region is away. The owner must send the rest, and had evicted it. It could not even read the hash of the entry to skip to. And a short log was never skipped.

## Fix

The witness has kept exactly the entries after that point, and its hash. An owner that no store answers now borrows them from a witness that has acknowledged them. That is part of protocol 13. A log of any length is skipped if some of it is evicted.

To skip further would have been less code. But the replica's acknowledgement would then name its region as holding entries that it never had, and let the witness forget their only other copy. `model/rebuild.pml` shows that, under `NO_SKIP_POINT`.
Borrowing changes no rule of skipping, trimming or voting, so the models are as they were.

## Test

`TestARegionThatWasLongAwayIsRebuiltWithNoStore` and `TestAShortLogIsRebuiltWithNoStore`, in the simulator.

## Cost

A loan is 64 KiB for each round trip to the witness, so a store is much quicker. A replica that kept its disk, and lags behind both the witness and the evictions, still needs a store to catch up, or to be emptied.
