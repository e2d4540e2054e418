# One full witness of three stops every shard

**Open.** In 2+2+3, once any node of a region is down too, every bet is refused until a fault ends. With that witness dead, the longest stall is 0.2 s. Suspensions go on, and nothing is lost.

## How it showed
A tester of the core found it with real nodes, in three runs of three. Another program had filled one witness's disk, which by itself stopped nothing.

## Cause
An owner refuses bets if any witness that answers is full and cannot trim. That rule was written for one witness, and does not ask whether the other two are enough, as the rule for a region's disks does.

## Fix
In part. A witness that is exhausted, and so takes no entries, now counts as down (`core/shard/space.go`). One whose disk only hangs does not (`TestBetsDoNotSpendAFullWitnessWhoseDiskHangs`). For one that is only full we built two fixes. Testers broke each, and both are undone:

| Fix | What it broke |
| --- | --- |
| Take bets if the voters with room are enough | The bets [spent the full witness's reserve](bets-spend-a-full-witness.md), and the shards that needed it could not be suspended |
| Also hold all entries back from it | Once it was needed after all, its backlog did not fit. No market could be suspended, and in two runs of five its disk had no byte left. `node remove` waited for it without end |

What is left to try is to treat it as down altogether: to send it no backlog that cannot fit, and to wait for it in no change of members. Until then, make room on it or stop it.

## Test
`TestOneFullWitnessOfThreeIsNoWorseThanADeadOne` is expected to fail. `TestOneExhaustedWitnessOfThreeIsNoWorseThanADeadOne` passes.

## Cost
None.
