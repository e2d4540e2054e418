# `reopen --all` and `suspend --all` could miss each other's marks

**Mended.** In three ways, markets could open after `suspend --all` had exited 0.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed

By reading, and then in tests.

- The reopen's program stalled before its first call, as on a slow `cluster.json`. A whole `suspend --all` came and went, and the reopen then opened everything.
- Before protocol 9 was in force, the reopen went on without a mark, and ended a later stop's suspensions.
- Protocol 9 was in force, but a node that was cut off had missed that. It refused marks as invalid, so either command went on as before an upgrade. The stop warned, and the reopen did not.

## Cause

The reopen's [3 s](running-reopen-undoes-suspend-all.md) began only once the program had read its files. It guessed where it had no marks. And a node's refusal was taken as final, though it rested on a registry that could be old.

## Fix

The 3 s count from the start of the program. A reopen that can leave no mark is refused. A node that has no [lease on its registry](../../docs/security.md#tokens) leaves a request for marks undecided, so another node is asked.

| Not built | Why |
| --- | --- |
| Count from the start of the process, as the kernel has it | That is the time of the fork. A shell runs its last command in its own process, so `sh -c 'sleep 5; homeward market reopen --all'` could never succeed |
| Marks on markets with ordinary names, which need no upgrade | They were tried. Every feed and export showed records of a market that nobody had made, and anybody could create it |
| A sample of the markets in place of marks | The stop must then renew blanket suspensions, and the last release's owners cannot |

So a pause in the few milliseconds before the program first reads its clock makes it the later command. So does one that stops both of the machine's clocks before its mark is answered. No rule can tell those from a later start.

## Test

`TestAReopenAllThatStallsBeforeItConnectsEndsNoLaterSuspension`, `TestAReopenFromBeforeAnUpgradeEndsNoLaterSuspension`, `TestAStopDoesNotBelieveANodeThatMayHaveMissedTheUpgrade`.

## Cost

Until an upgrade from protocol 8 or earlier has finished, this release's `reopen --all` fails. Markets must be reopened one by one, or with the older program. The SDK has a new method, `ReopenAllSince`, and a new error.
