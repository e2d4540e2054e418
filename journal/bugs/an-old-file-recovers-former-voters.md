# `recover` said that nothing was lost, on former voters with old disks

**Mended.** The command no longer claims what it cannot know. It still goes ahead, since no command could tell: every disk in reach is old, and so is the operator's file.

## How it showed

As [with `--url`](recover-starts-a-second-ledger.md), but with a `cluster.json` from before the replacements. It also takes a remaining disk that was put back to before them
unnoticed, and true voters that reach none of these nodes. That breaks [the condition](../../docs/promises.md#the-faults-that-they-survive) under which `recover` loses nothing.

## Cause

Take a cluster that never replaced anybody, and in which the power failed and one disk was erased. Its disks, its files and its nodes' answers can be the same, byte for byte.
There the recovery is right and loses nothing. Every trace of the replacement is on a machine that is silent, erased or rolled back, or in a file that the operator did not give.

## Fix

`recover` now says through what time the remaining disks are verified, and tells the operator to stop if they know of a later bet. `status` says that no node knows of a lost bet, and never that none is lost.

No more is possible. The command sees the same in both runs. In that one it is [promised](../../docs/promises.md#when-homeward-waits) to go ahead, and in this one it should refuse.
We built the only other choice, which is to ask for the old flag `--accept-loss` whenever a node has lost its data. A test that wanted a refusal then passed, and `TestAPowerCutAndAnEmptyDiskWaitForAnOperator` failed.
An operator would give the flag every time, and so would start the second ledger all the same.
A note in the erased node's folder would be erased with it, and one on the operator's machine would be as old as the file.

The true nodes keep their logs. In the one run that started them afterwards they never became members of the second ledger, whose `status` said that all was well.
If its owner does reach one, that node now [stops](ledgers-of-the-same-epochs.md), where it used to set its log aside and follow.

## Test

`TestARecoveryOnOldDisksClaimsOnlyWhatItVerified`.

## Cost

None.
