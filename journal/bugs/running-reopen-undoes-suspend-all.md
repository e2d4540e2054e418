# A reopen of everything that was still running undid a later emergency stop

**Mended.** A `market reopen --all` could end the suspensions of a later `suspend --all`, which exited 0 all the same.

## How it showed

`reopen --all` waited for a stopped shard, or stalled before or between its pages. `suspend --all` ran, and exited 0. The older command went on, and opened the markets that it had yet to list.

## Cause

A listing shows that a suspension is a blanket one, but not whether it is older than the command.

A first fix had the reopen take a sample of the markets, and look for newer suspensions in it. That missed a `suspend --all` that came before the sample, and one that had yet to reach it.

## Fix

The sample is gone. Both commands leave a mark in the ledger: a rejected change to a market that does not exist, whose position puts them in order. `client/marks.go` has the three rules and their proof.
The reopen marks, lists, and then looks for a later mark of a stop. The stop marks and sweeps, and does both again unless its mark is still the newest 3.5 s after it began.

One limit on time is needed, since a reopen that stalls before its first call cannot be told from one that began later. So it gives up unless it has a mark within 3 s, and the stop outwaits that.
Each command times itself, and no two clocks are compared. The command no longer waits for the cluster before those 3 s begin. They still cannot count a pause before the program first reads its clock, or one that stops both of the machine's clocks.

| Not built | Why |
| --- | --- |
| The operator names the run to end | It needs no clock. But every script and runbook would have to change, and lists and checkpoints would have to carry the run |
| The stop always sweeps again | Twice the records for every stop, and with a sample in place of marks, three times |
| Owners say how old each suspension is | Older owners cannot, and a reopen straight after a stop would look like one that had raced it |

## Test

`test/sdk/reopen_test.go`. `TestNoReopenOutlastsALaterSuspendAllHoweverTheyInterleave` plays 150 seeds of stalled links, stopped shards and late answers.
`TestTheTimeThatReopenAllWaitsForTheClusterCountsAgainstIt` is for the command.

## Cost

- `suspend --all` exits after 3.5 s at the soonest. Its first suspensions wait for its marks: one commit, or a second if a shard that takes them is stopped. After that second, or an overlap, it sweeps twice.
- `reopen --all` fails if neither of two shards answers in its first 3 s, where it had 10 s to hear from any. It lists once, and not twice.
- Two rejected records for each run, which the feed shows. On full disks they come out of [the ration](trading-spends-the-reserve.md). If a flood has spent that, the stop suspends every market, but does not exit 0.
- A stop made by an older SDK, or by a client that leaves no marks, does not stop a reopen.
- Nodes are unchanged, and so are the protocol and the formats.
