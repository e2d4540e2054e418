# A rebuild copied half each of two index runs

**Mended.** A rebuilt node could accept a bet for the second time, or abort one that had been accepted.

## How it showed

Independent tests of the index and of storage wiped a node. While it copied a run, its donor mended that run, or came back with an old disk and wrote it again. Every checksum of the copy passed.
Of 58,000 accepted bets, up to 1,096 were then accepted again or aborted, or else the node panicked at its next merge.

Two more faults had the same cause. A run that had rotted at the donor was installed, which seed 5001189 of the simulator showed too. And after a change of donor, the node kept one donor's first run beside the other's later ones, and then dropped them all.

## Cause

A run was known by its name and size, which say only what span it covers. Its bytes depend on its salt, and on what its writer had in memory. Nothing read a copy before it was used.

## Fix

Each file gets a nonce, which all of its checksums cover, so no page of one passes in another. A run is offered, read and kept by the hash of its footer, which has the nonce. The receiver reads all of a copy back from its disk before it names it.
The donor checks what it sends, and offers no run that it knows to be damaged. An index that would have to be completed from a store is declined while another donor may have a better one.

A digest of the whole file was the other choice. Only a full read can check that, where a nonce also shows up at the first lookup in a file that an operator's interrupted copy has mixed.
Volumes and stubs needed nothing: their footers have always held the checksums of all their parts.

The question for an index has a form that `2920495c` answers and never asks. So in a mixed cluster neither build takes the other's index, and each replays if it finds no donor of its own kind.
For the runs that were already joined, see [format 6](../runs-of-format-6.md).

## Test

`TestHalfEachOfTwoRunsIsNoRun`, `TestADamagedRunIsNeitherGivenNorTaken`, `TestOnlyTheRunsThatAreOfferedAreKept` and `TestAMergeTakesLeavesOutOfOrderForDamage`.
In the simulator, `TestWhatBefallsADonorInMidCopySpoilsNoIndex` kills, restarts, rolls back, rots and mends the donor. Its rot is the story of seed 5001189.

## Cost

A rebuild reads its index once more. Runs from `ccb1f64` or earlier have no nonce, but no later build writes one of them again.
