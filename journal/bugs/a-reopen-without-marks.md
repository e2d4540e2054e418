# A reopen of everything that left no mark can undo a later emergency stop

**Open.** An older program's `market reopen --all` that is still running can end the suspensions of a later `suspend --all`. This release's [no longer can](a-reopen-goes-on-unordered.md).

## How it showed

On a cluster at protocol 7, `reopen --all` waited for a shard. `suspend --all` ran, warned that it could not be sure, and exited 0. The older command went on, and opened the markets that it had yet to list.
There is no warning if the cluster is at protocol 9 by then.

## Cause

The two commands know of each other [by marks](running-reopen-undoes-suspend-all.md), and an older program leaves none.

## Fix

None is possible. Until every operator's program is upgraded, stop any `reopen --all` before you run `suspend --all`.

Take two runs, in each of which `suspend --all` succeeds at noon. In one, an older `reopen --all` began before that, and was held up before its first call until five past.
In the other, a trader starts the same program at five past, or follows [the documented steps](../../docs/trading.md#from-a-program), to end that stop.
The nodes and the stopping command get the same bytes at the same times, since that program sends nothing that says when it began.
In the first run the markets must stay suspended. In the second they must open: [the API](../../docs/api.md#reopening-a-market) lets a reopen end the suspension whose version it names.

So a node that refused such calls, or hid which suspensions are blanket ones, would leave the second trader's markets shut. No such rule was built.

## Test

`TestAReopenThatLeftNoMarkEndsNoLaterSuspension`, which is expected to fail.

## Cost

None yet.
