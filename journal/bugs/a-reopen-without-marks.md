# A reopen of everything that left no mark can undo a later emergency stop

**Mended.** An older program's `market reopen --all` that was still running could end the suspensions of a later `suspend --all`.

## How it showed

On a cluster at protocol 7, `reopen --all` waited for a shard. `suspend --all` ran, warned that it could not be sure, and exited 0. The older command went on, and opened the markets that it had yet to list.
There is no warning if the cluster is at protocol 9 by then.

## Cause

The two commands know of each other [by marks](running-reopen-undoes-suspend-all.md), and an older program leaves none.

## Fix

`suspend --all` is now [a halt](../a-halt.md), which only a resume that names it can end. An older program sends no such thing.

While the stop was made of ordinary suspensions, no fix was possible.

Take two runs, in each of which `suspend --all` succeeds at noon. In one, an older `reopen --all` began before that, and was held up before its first call until five past.
In the other, a trader starts the same program at five past, or follows [the documented steps](../../docs/trading.md#suspend-some-markets-together), to end that stop.
The nodes and the stopping command get the same bytes at the same times, since that program sends nothing that says when it began.
In the first run the markets must stay suspended. In the second they must open: [the API](../../docs/api.md#reopening-a-market) lets a reopen end the suspension whose version it names.

So a node that refused such calls, or hid which suspensions are blanket ones, would leave the second trader's markets shut. No such rule was built.

## Test

`TestEndingBlanketSuspensionsEndsNoOther`.

## Cost

None yet.
