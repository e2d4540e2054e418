# A reopen of everything that left no mark can undo a later emergency stop

**Open.** A `market reopen --all` that is still running can end the suspensions of a later `suspend --all`, if it began before protocol 9 was in force, or comes from an older program.

## How it showed

On a cluster at protocol 7, `reopen --all` waited for a shard. `suspend --all` ran, warned that it could not be sure, and exited 0. The older command went on, and opened the markets that it had yet to list.
There is no warning if the cluster is at protocol 9 by then.

## Cause

The two commands know of each other [by marks](running-reopen-undoes-suspend-all.md). An older node cannot take those, and an older program leaves none.

## Fix

None yet. Until nodes and programs are upgraded, stop any `reopen --all` before you run `suspend --all`.

Marks on markets with ordinary names were tried, and need no upgrade of the nodes. But every feed and export then showed records of a market that nobody had made, and anybody could create it.
A sample of the markets in place of marks would narrow the gap before protocol 9, and close it if the stop swept three times. That takes owners which can renew a blanket suspension, and those of the last release cannot.
Against an older program, nodes would have to refuse to end a blanket suspension for a caller that names no mark, which a trader's own reopen does too.

## Test

`TestAReopenThatLeftNoMarkEndsNoLaterSuspension`, which is expected to fail.

## Cost

None yet.
