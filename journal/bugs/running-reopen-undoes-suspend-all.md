# A reopen of everything that was still running undid a later emergency stop

**Open.** A `market reopen --all` can still end suspensions of a later `suspend --all`, but only while that is under way and has reached none of the markets that were listed earlier.

## How it showed

`reopen --all` waited for a stopped shard, or stalled between two pages. `suspend --all` ran, and exited 0. The older command went on, and opened the markets that it had yet to list.

## Cause

A listing shows that a suspension is a blanket one, but not whether it is older than the command.

## Fix

The markets that it listed earlier do show it, since `suspend --all` changes every market. So each pass now holds its reopens back, and lists the markets again. If one has a newer
blanket suspension than at first, the command fails.

That needs a market which was listed before the suspension reached it, and again afterwards. At first the want of one passed for a proof, so a command that had listed nothing, or whose earlier markets
had since been stopped, closed or suspended by a trader, went ahead. Now it begins by taking a sample of one page, and fails if it has none within 10 s. It reopens nothing until the second look
shows that a market of the sample has had no suspension since. That proves that no `suspend --all` has run from start to end in the meantime.

Two gaps are left. A suspension that comes before the sample cannot be told from one that came before the command. And one that is under way may have reached a market that is listed late,
and none that was listed before. If `suspend --all` went through every market twice, that would close the second, at twice the records and time of an emergency stop. To close both, the operator
would have to name the run to end, as a single reopen names its version, and lists do not carry that. Clocks would not do, since those of the command and of the owners may differ.

## Test

`test/sdk/reopen_test.go`. Of those, `TestAReopenStopsForASuspendAllThatHasYetToReachWhatItListed` is expected to fail.

## Cost

`reopen --all` lists twice before its first reopen, where it used to reopen as it listed. A blanket suspension of just one sport stops it too. While no shard answers it fails, where it used to wait for two minutes.
