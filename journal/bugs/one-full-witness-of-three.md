# One full witness of three stopped every shard

**Mended.** In 2+2+3, once any node of a region was down too, every bet was refused until a fault ended. With that witness dead, the longest stall was 0.2 s. Nothing was lost.

## How it showed
A tester of the core found it with real nodes, in three runs of three. Another program had filled one witness's disk, which by itself stopped nothing.

## Cause
An owner refused bets if any witness that answered was full and could not trim. That rule was written for one witness, and did not ask whether the other two were enough, as the rule for a region's disks does.

## Fix
Both now ask whether the voters with room are a majority in two sites (`core/shard/space.go`). At first the full witness was still sent the bets, which [spent its reserve](bets-spend-a-full-witness.md). Now it is sent none.

## Test
`TestOneFullWitnessOfThreeIsNoWorseThanADeadOne`. The tester's two plans pass.

## Cost
The full witness falls behind, and the shard is short of that copy.
