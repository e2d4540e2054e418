# Reconciling read a damaged entry as an empty one

**Mended.** After a salvage or a restore, one bad bit on one disk could turn a rejected bet into an accepted one with nothing paid. The books then never agreed, so every funded request stayed undecided.

## How it showed
An independent test of the core restored from a store that had a debit and its refund, but not the market's rejection. One bit of the refund's entry was bad on the owner's disk for a second or two. The escrow ended at 157, against debits of 57.

A test of the aftermath found the opposite fault. A pass waited for ever at an evicted entry that no store gave, although the only half still wanted was a newer one, which it had gone by too early.

## Cause
`readHalves` had two answers to a failed read. It waited at `ErrReadLater`, and went past any other error. A pass goes back in time and learns of a refund before its debit, so going past the refund made the debit look like the stake of an accepted bet.
And no pass began while another was waiting.

## Fix
There is one answer: a pass never goes past an entry that it has not read. After a second at the same entry it ends, and the next begins again from the opening.

Ending at the first failure was simpler, but a store that fails one read in ten would then never let a pass go deep.

## Test
`TestAnEntryThatCannotBeReadRebuildsNoRefundedBet` and `TestReconcilingDoesNotWaitForAnEntryThatItDoesNotNeed`. The second passed without the fix at first: the rig loses a tenth of its errands, and a lost question also ends a pass.

## Cost
Nothing on a bet's path. If a half that is needed lies behind an entry that no copy has, reconciling waits until that is mended.
