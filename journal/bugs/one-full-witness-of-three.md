# One full witness of three stopped every shard

**Mended.** In 2+2+3, once any node of a region was down too, every bet was refused until a fault ended. With that witness dead, the longest stall was 0.2 s. Suspensions went on, and nothing was lost.

## How it showed
A tester of the core found it with real nodes, in three runs of three. Another program had filled one witness's disk, which by itself stopped nothing.

## Cause
An owner refused bets if any witness that answered was full and could not trim. That rule was written for one witness, and did not ask whether the other two were enough, as the rule for a region's disks does.

## Fix
A full witness that cannot trim counts as down (`withholds`, in `core/shard/space.go`). That replaces the exception for one that is exhausted.

- A shard that can do without it takes bets, and sends it no entries.
- A shard that needs it refuses bets, as before. It sends what the witness has missed only if that is one batch or less, or fits in the part of the reserve that is for resolves.
- No change of members waits for it. Nor do voters that have restarted: they are vouched for by an election by everyone.

Two earlier fixes were undone. Each lacked some of those rules:

| Fix | What it broke |
| --- | --- |
| Take bets if the voters with room are enough | The bets [spent the full witness's reserve](bets-spend-a-full-witness.md), and the shards that needed it could not be suspended |
| Also hold all entries back from it | Once it was needed after all, its backlog did not fit. No market could be suspended, and in two runs of five its disk had no byte left. `node remove` waited for it without end |

A witness that skips its backlog [came later](a-full-witness-is-needed-again.md).

## Test
`TestOneFullWitnessOfThreeIsNoWorseThanADeadOne` and `TestAFullWitnessGetsNoBets`. `TestABacklogDoesNotSpendAFullWitness`, `TestANodeIsReplacedBesideAFullWitness` and
`TestAFullWitnessWithABacklogLetsRestartedVotersRejoin` each failed with one rule taken out.

The first of those three replaces `TestBetsDoNotSpendAFullWitnessWhoseDiskHangs`. That offered 5,000 bets beside a witness with 73 KiB to spare, killed the other two, and required a suspension in the same shard.
It could pass only if the bets had been refused, which is this bug. The new test plays the same faults. It requires that bets are taken, that the witness gets no entry of that shard, that another shard is suspended meanwhile, and that this one is once there is room.

## Cost
A shard that had taken many bets without the full witness, and then needed it, took no suspension either. [That is mended](a-full-witness-is-needed-again.md), unless a region is dead.
