# A reopen of everything that was still running undid a later emergency stop

**Mended.** A `market reopen --all` could end the suspensions of a later `suspend --all`, which exited 0 all the same.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed

`reopen --all` waited for a stopped shard, or stalled before or between its pages. `suspend --all` ran, and exited 0. The older command went on, and opened the markets that it had yet to list.

## Cause

A listing shows that a suspension is a blanket one, but not whether it is older than the command.

A first fix had the reopen take a sample of the markets, and look for newer suspensions in it. That missed a `suspend --all` that came before the sample, and one that had yet to reach it.

## Fix

The sample is gone. The commands leave marks in the ledger: rejected changes to a market that cannot exist, whose positions put them in order. `client/marks.go` has the rules.
The reopen marks its beginning, lists, looks for a later mark of a stop, reopens, and marks its end. The stop sweeps at once, and looks at the marks after 3.5 s. If every reopen has ended, it suspends what is open. If not, it leaves its mark and sweeps again.

At first the marks were on markets with ordinary names, and the stop left its own before it began. That had four faults:

- Feeds and exports showed records of markets that nobody had made, and anybody could create those.
- The first suspensions waited for up to a second.
- A failover during that second had every market suspended twice, though no reopen was running.
- On full disks whose [ration](trading-spends-the-reserve.md) was spent, the stop could not exit 0.

Now the names are reserved, as the registry's is, and a stop writes no mark unless a reopen may be running. Full disks always take that one.

One limit on time is needed, since a reopen that stalls before its first call cannot be told from one that began later. So it gives up unless it has a mark within 3 s, and the stop outwaits that.
Each command times itself, and no two clocks are compared. The command no longer waits for the cluster before those 3 s begin. They still cannot count a pause before the program first reads its clock, or one that stops both of the machine's clocks.
[Three more gaps](a-reopen-goes-on-unordered.md) were closed later. An older program's reopen is [an open bug](a-reopen-without-marks.md).

| Not built | Why |
| --- | --- |
| The operator names the run to end | It needs no clock. But every script and runbook would have to change, and lists and checkpoints would have to carry the run |
| The stop always sweeps again | Twice the records for every stop, and with a sample in place of marks, three times |
| Owners say how old each suspension is | Older owners cannot, and a reopen straight after a stop would look like one that had raced it |

## Test

`test/sdk/reopen_test.go`. `TestNoReopenOutlastsALaterSuspendAllHoweverTheyInterleave` plays 190 seeds of stalled links, stopped shards and late answers.
`TestTheTimeThatReopenAllWaitsForTheClusterCountsAgainstIt` is for the command. `test/sdk/marks_test.go` has full disks, slow marks and an older cluster.
`TestTheFeedShowsNoMarks` and `TestTheMarkedMarketsTakeOnlyMarksAndOnlyOnceEveryNodeCan` are in `internal/server/gateway`.

## Cost

- `suspend --all` exits after 3.5 s at the soonest, and lists the markets twice. After a reopen that failed, was killed or overlapped another, the next stop renews every suspension as well.
- `reopen --all` fails if neither of two shards answers in its first 3 s, where it had 10 s to hear from any. It lists once, and not twice, and takes about four more round trips.
- Four hidden records for each reopen. Any token that may trade can write marks, and so fail a reopen or double a stop's work.
- A stop made by an older SDK, or by a client that leaves no marks, does not stop a reopen.
- The reserved names are part of protocol 9. The formats are unchanged.
