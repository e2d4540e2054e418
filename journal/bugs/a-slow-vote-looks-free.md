# Two slow voters and a dead owner elected nobody

**Mended.** In 2+2+1, with two voters whose syncs took 2.5 s or more, the two quick ones deposed each other for as long as that lasted. Nothing was lost.

## How it showed
A tester killed north-1 while north-2 and south-1 took 3.3 s a sync. The two quick voters stood in turn, and 11 of 12 markets took no bet in over 30 s.

The simulator shows it only at some phases of the slow syncs. We played 288 cases: syncs of 2.5 to 4.4 s, three pairs of slow voters, with and without load, and eight moments for the death. In 14, no bet was answered in 60 s.

## Cause
A vote comes with a promise, which keeps rivals from standing. That promise runs from when the vote is cast, and for at most 2 s (`lease.Longest`). The vote itself leaves only once it is synced. Reports wait for no disk.

| Seconds, with syncs of 4 s | |
| --- | --- |
| 0 | south-2 stands. The witness votes at once. north-2 and south-1 vote too, and begin to save that |
| 2.0 | Their promises end, and their reports say that they are free. With the witness they are a majority that does not need south-2 |
| 2.8 | The witness has left south-2 its head start, and stands. south-2 votes for it, and so gives up its campaign |
| 3.7 | The two votes reach south-2, for an epoch that it has left |

The candidate does prolong its campaign for a slow disk (`votesAwaitSlowDisk`), but nothing tells its rival to wait. With one slow voter no rival sees a free majority, which is why it takes two.
In this trace the witness then won, handed the shard to south-2, and the same began again every 4 s.

We played the tester's case on real nodes too, with 500 bets a second. The witness stood 2.5 s after south-2, and south-2 2.0 s after the witness, through 17 epochs, until the disks were mended. Nobody won there,
because a vote that arrives during one sync must wait for the next. The simulator's disk is kinder.

## Fix
A voter reports its promise as lasting for as long as its vote is unsaved. That changes only what rivals hope for, and no rule of safety.
With that, all 288 cases answered, the slowest in 11.8 s. On real nodes, in one run, the busiest shard elected an owner after 8 s.
It still took no bet in 38 s, because its slow voters had [a backlog to take](syncs-of-seconds-miss-the-limit.md). A quieter one took bets after 12 s.

## Test
`TestTwoSlowVotersElectAnOwner`.

## Cost
None.
