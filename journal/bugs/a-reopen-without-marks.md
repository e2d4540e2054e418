# A reopen of everything that left no mark can undo a later emergency stop

**Open.** An older program's `market reopen --all` that is still running can end the suspensions of a later `suspend --all`. This release's [no longer can](a-reopen-goes-on-unordered.md).

## How it showed

On a cluster at protocol 7, `reopen --all` waited for a shard. `suspend --all` ran, warned that it could not be sure, and exited 0. The older command went on, and opened the markets that it had yet to list.
There is no warning if the cluster is at protocol 9 by then.

## Cause

The two commands know of each other [by marks](running-reopen-undoes-suspend-all.md), and an older program leaves none.

## Fix

None is possible in the nodes alone. Until every operator's program is upgraded, stop any `reopen --all` before you run `suspend --all`.

An older program that is held up before it lists makes the same calls, at the same times, as a trader who lists the markets after the stop and reopens them on purpose.
Nodes would have to refuse both, or hide from both which suspensions are blanket ones, and [the API](../../docs/api.md#reopening-a-market) promises otherwise.

## Test

`TestAReopenThatLeftNoMarkEndsNoLaterSuspension`, which is expected to fail.

## Cost

None yet.
