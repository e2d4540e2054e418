# A replaced machine that still ran voted in an election by everyone

**Mended.** One key was accepted twice. Every shard had every copy before each fault, so an operator who went by `status` had no warning.

## How it showed
An independent test left replaced machines running out of reach, as the fault model allows. It found two histories in 1+1+1, on whole nodes in simulated time.

| History | Result |
| --- | --- |
| The witness and then North are replaced by empty disks. South's disk is then erased and rebuilt. A cut leaves South with the two old machines | Two ledgers take bets at once |
| The witness is replaced. North and the new witness accept a bet while South is cut off. North's disk goes back, and only the old witness is in reach | The bet is lost, and its key is decided again |

## Cause
A refused machine [starts again by itself](../an-order-of-boots.md) once its successor is out of touch. Its new boot is the newest, and its disk is as it was when it was replaced.
So it is an old disk that can come back at any time, and nothing shows that in `status`. It is vouched for by no majority, but an election by everyone needs no vouching.

That election [allows old disks in one site](../a-second-ledger.md), and only a peer's mark could show that a disk is old. A rebuilt node has no marks of disks that it never met.
In the first history both old disks therefore passed for intact. In the second the witness was found old, and North was the unnoticed second site.

`twice.pml` missed this, since it has one name with several boots, and asks only whether their majorities meet.

## Fix
[A disk counts as having lost its data](../a-replaced-disk.md) if its node has since caught up on another machine. Votes, and requests for them, carry that news under protocol 14.

## Test
`TestARebuiltNodeStartsNoSecondLedgerWithReplacedMachines`, `TestAReplacedMachineDoesNotHelpAnOldDiskToLoseABet`, two kinds of `TestRandomHistories`, and [replaced.pml](../../model/replaced.pml).

## Cost
Such a machine needs a majority to vouch for it, or else `recover`. One case is left, as [a limit](a-copied-machine-passes-for-a-snapshot.md).
