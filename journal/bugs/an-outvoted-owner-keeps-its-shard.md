# An owner with a wrong clock would hand over to no slower region

**Mended.** That is for slow disks. Bets with a `notAfter` were refused for as long as both faults lasted. Nothing was lost. Beside a starved region, or disks that take over a second, [they still are](pairs-miss-the-limits.md).

## How it showed
A tester of the core found it with real nodes, in 1+1+1. North's clock was 5 s fast and South's syncs took 100 ms longer, and none of 6,660 attempts in 48 s was answered. With North dead, all were.

## Cause
It is [the full owner's bug](a-full-owner-is-never-replaced-by-a-slower.md), whose fix covered only full disks. An heir had to be not much slower than the owner.
And South counted itself slow beside North, which could not have done its work. So it was no heir, and if it did get the shard it stepped aside.

## Fix
An outvoted owner accepts a slower heir, as a full one does. A node whose clock most nodes agree with does not take a peer that disagrees as a standard of speed (`judgeClocks`, in `core/peers`).

Three testers broke that in five ways, and all are mended:

- An owner [whose index was stuck](a-stuck-owner-keeps-its-shard.md) now stayed, if the other region's clock was wrong. A stuck node takes any peer as a standard.
- So did one whose syncs kept stalling. It stepped down and won again, and took no bet for up to 24 s. A sync of over a second now counts as stuck for this purpose, for 3 s. So an outvoted owner may hand over to no disks that are as slow.
- A region that was 200 ms from both other sites read no clock, since its paths were late, and so was never an heir. It reads one over a path that is only long, and an outvoted owner waits 3 s for such an heir.
- With both of North's clocks wrong, each of its nodes told South that the other was sound. A node's own reading of a clock now overrules such hearsay.
- A clock that was 280 to 295 ms slow was outvoted in its own eyes alone, since a heartbeat's reading allows for more than a round trip. `judgeClocks` leaves out the wait for the beat, and no shard goes home to a node that fails it.
  To allow only the round trip took a queue on a thin link for a wrong clock, which `TestManyShardsTakeBetsOverAVeryThinLink` caught.

The path to a starved heir keeps turning late and narrow, so it is never sound for long enough. To overlook a narrow path, and to wait 3 s in place of 9, did not end that.
We went no further, because bets without a deadline go on at the quick owner meanwhile, and would not at a starved one.

## Test
`TestAnOutvotedOwnerHandsOverToARegionWithSlowDisks`, whose shard changed its owner four times before, `TestAnOutvotedOwnerHandsOverToADistantRegion`, `TestAnOutvotedRegionHandsOverToADistantOne`, `TestAnOutvotedOwnerHandsOverToDisksThatTakeOverHalfASecond`, `TestAnOwnerWhoseDiskKeepsStallingGivesWayToARegionWithWrongClocks`, `TestAnOutvotedRegionHandsOverToOneWithSlowDisks` and `TestAStuckOwnerGivesWayToARegionWithWrongClocks`. In the tester's case with slow disks, no bet then waited over 3.8 s.

## Cost
Bets without a deadline move to the slower region too, or stay there. With North's syncs at 300 ms and South's clock wrong, they take 0.6 s, where they took 0.06 and those with a deadline were refused.
