# `status` said that shards may start by themselves, when they could not

**Mended.** The shards stayed stopped for as long as the operator believed it. The wait lost nothing.

## How it showed
Testers of the witnesses and of the operator's tools found one form each, with real nodes.

| What it takes | What `status` said | What helps |
| --- | --- | --- |
| In 2+2+3, North is dead, one witness's disk [takes no entries](an-exhausted-voter-blocks-the-election.md), and another witness restarts | "Enough nodes are up and in touch, so they may start again by themselves" | Room on that disk, or `recover --without north` |
| South is down while North's voter is replaced. The new one and the witness lose their disks | "If all have restarted, they elect owners by themselves" | A backup, or `recover --accept-loss`, which goes on from South's old log |

## Cause
In the first, `Survey.unblock` counted the exhausted voter among those that are enough for an ordinary election. It votes, but can commit nothing.

In the second, South's log names former voters. `unblock` found no silent member, and fell through to the advice for a power cut.

## Fix
A safe majority must take entries. If an exhausted voter is in the way, `status` says to make room on it (`survey/exhausted.go`). It offers a `recover` beside that only if one would lose nothing, and could work.
None can if the rest are no majority, if they are one only with a node that has lost its data, or if the exhausted voter [has entries that they all lack](an-exhausted-voter-has-the-newest-entry.md).

If every member runs, and the best log needs the vote of a node that is none, `status` says that waiting will not help. It names newer disks and unlisted nodes first, then a backup, and `recover --accept-loss` last.

## Test
`TestStatusAdvisesARecoveryBesideAnExhaustedVoter`, `TestStatusAsksOnlyForRoomIfNoRecoveryCouldHelp`, `TestStatusDoesNotWaitForAnEmptyDiskThatIsExhausted` and `TestStatusAdvisesARecoveryIfTheOnlyLogNamesFormerVoters`.
Each does as `status` says, and requires an owner. So did both testers' cases, with real nodes, and 450 random mixes of exhausted disks, crashes and lost disks in the simulator.

## Cost
Some cures take two looks at `status`: room first, and then a `recover`.
