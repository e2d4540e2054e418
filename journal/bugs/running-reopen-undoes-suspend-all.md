# A reopen of everything that was still running undid a later emergency stop

**Open.** A `market reopen --all` that has listed nothing yet still ends the suspensions of a `suspend --all` that began after it. Once it has listed some markets, it stops instead.

## How it showed

`reopen --all` waited for a stopped shard, or stalled between two pages. `suspend --all` ran, and exited 0. The older command went on, and opened the markets that it had yet to list.

## Cause

A listing shows that a suspension is a blanket one, but not whether it is older than the command.

## Fix

The markets that it listed earlier do show it, since `suspend --all` changes every market. So each pass now holds its reopens back, and lists the markets again. If one has a newer
blanket suspension than at first, the command fails.

That needs a market which was listed before the suspension reached it, and again afterwards. With none, the command cannot be told from one that began a moment later. To close the gap, the operator
would have to name the run to end, as a single reopen names its version, and lists do not carry that. Clocks would not do, since those of the command and of the owners may differ.

## Test

`TestAReopenThatWaitsForAShardStopsForALaterSuspendAll` and `TestAReopenThatStallsBetweenPagesStopsForALaterSuspendAll` pass. `TestAReopenThatHasListedNothingStopsForALaterSuspendAll` is expected to fail.

## Cost

`reopen --all` lists twice before its first reopen, where it used to reopen as it listed. A blanket suspension of just one sport stops it too.
