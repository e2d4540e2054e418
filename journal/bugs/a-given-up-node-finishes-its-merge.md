# A node that was given up finished its merge as it returned

**Mended.** A node that dies in the middle of a `recover` [keeps the copies of the registry that it was to merge](a-restart-loses-a-merge.md). If another recovery gave it up, and it returned with its disk, it merged them into that one's log.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
In the simulator, South goes on without North, and adds witness-2. It dies just after a second `recover`. North then goes on without South. When south-1 returned, every node had witness-2 as a member.
A merge wrote the copy's removals, revocations and protocol in the same way.

## Cause
A node could not tell whether the recovery that stood was the one for which it had set its copies aside. The log did not say which nodes a recovery gave up.

## Fix
After a recovery that accepts loss, each node that was told writes a note of whom the operator named, unless it finds one there. A node drops its copies if it reads a note that names it, with two exceptions:

- It knew of the note's era when it was told. That recovery came before its own.
- The note names just those whom it was told of. That is its own recovery, which named it for its lost data.

## Test
`TestANodeThatWasGivenUpMergesNothingAsItReturns`, in `internal/lab/sim`. `TestANodeDropsItsCopiesOnlyIfAnotherRecoveryHasGivenItUp`, in `internal/core/node`. `merge.pml` (in `ccb1f64`).

## Cost
`homeward actions` shows up to one more line for each node that was told. The note has one more field, and the file of the registry two until the merge. An older release ignores them, and merges as before.
At first a node that was back before the note [still finished its merge](a-merge-outruns-the-note.md).
