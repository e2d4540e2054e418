# A replaced machine that still runs votes in an election by everyone

**Open.** One key is accepted twice. Every shard had every copy before each fault, so an operator who went by `status` had no warning.

## How it showed
An independent test left replaced machines running out of reach, as the fault model allows. It found two histories in 1+1+1, on whole nodes in simulated time.

| History | Result |
| --- | --- |
| The witness and then North are replaced by empty disks. South's disk is then erased and rebuilt. A cut leaves South with the two old machines | Two ledgers take bets at once |
| The witness is replaced. North and the new witness accept a bet while South is cut off. North's disk goes back, and only the old witness is in reach | The bet is lost, and its key is decided again |

The first is safe if South keeps its disk, or if the replacements began as copies. The second waits, as it should, if the old witness has been stopped.

## Cause
A refused machine [starts again by itself](../an-order-of-boots.md) once its successor is out of touch. Its new boot is the newest, and its disk is as it was when it was replaced.
So it is an old disk that can come back at any time, and nothing shows that in `status`. It is vouched for by no majority, but an election by everyone needs no vouching.

That election [allows old disks in one site](../a-second-ledger.md), and only a peer's mark can show that a disk is old. A rebuilt node has learnt the newest boots, but has no marks of disks that it never met.
In the first history both old disks therefore pass for intact. In the second the witness is found old, and North is the unnoticed second site.

`twice.pml` misses this, since it has one name with several boots, and asks only whether their majorities meet.

## Fix
None has been tried. A boot that follows a refusal could count as having lost its data, until it is vouched for. That would end both histories.
But a sound node that a stray start had displaced would count so too, and with a region dead it would then need a salvage where `recover` now does. So its peers must also tell it whether they saw its successor vouched for.

An old machine that is restarted by hand is never refused, so that rule would not reach it. If its replacement began as a copy, it is like any other old disk.

## Test
`TestARebuiltNodeStartsNoSecondLedgerWithReplacedMachines` and `TestAReplacedMachineDoesNotHelpAnOldDiskToLoseABet`, which are expected to fail.
`TestMachinesThatWereReplacedInTwoSitesStartNoSecondLedger` has the cases that hold.

## Cost
Stop a replaced machine, and erase its disk, before another site's is replaced or put back.
