# `status` says that shards may start by themselves, when they cannot

**Open.** It advises no `recover`, and the shards stay stopped for as long as the operator believes it. The wait loses nothing.

## How it showed
Testers of the witnesses and of the operator's tools found one form each, with real nodes.

| What it takes | What `status` says | What helps |
| --- | --- | --- |
| In 2+2+3, North is dead, one witness's disk [takes no entries](an-exhausted-voter-blocks-the-election.md), and another witness restarts | "Enough nodes are up and in touch, so they may start again by themselves" | `recover --without north` |
| South is down while both other voters are replaced. Both new ones lose their disks, and restart once more | "If all have restarted, they elect owners by themselves" | A backup, or `recover --accept-loss`, which goes on from South's old log |

## Cause
In the first, `Survey.unblock` counts the exhausted voter among those that are enough for an ordinary election. It votes, but can commit nothing.

In the second, South's log names the former voters. `unblock` finds no silent member, and falls through to the advice for a power cut.

## Fix
None yet. These are left to try:

- Count an exhausted voter in the survey as `lease.Poll.tally` does: only towards an election by everyone, or a recovery.
- Advise `recover --accept-loss` if the best log's voters have been removed, and the present ones have no log.

## Test
`TestStatusAdvisesARecoveryBesideAnExhaustedVoter` and `TestStatusAdvisesARecoveryIfTheOnlyLogNamesFormerVoters` are expected to fail.

## Cost
None.
