# A node may follow a second ledger that it cannot tell from its own

**Open.** It should stop and keep its records. Instead it may let some be replaced, append the other ledger's to them, or set its log aside. It takes a second ledger, which no covered fault is known to start.

## How it showed

By reading, and for the first two cases in tests.

- The node stopped, but could leave [no hold](a-hold-needs-room.md): its disk took no change, not even a rename, or it lost power first. Started again, it has forgotten up to a second of its commit index, and lets those entries be replaced.
- The ledgers used the same epochs, and parted before their newest 15 [landmarks](ledgers-of-the-same-epochs.md) and after their first.
- They parted before protocol 9, and no landmark lies in the part that is compared.
- The node is a witness with no landmark of the time, as when it is new.
- The owner's log has been through a restore, a recovery that accepts loss, an earlier release's recovery or nine others. The node sets its log aside, where it is kept.

## Cause

The guard compares what a node has saved with what an owner sends, and both are bounded.

## Fix

None. A disk that takes no change can record nothing, and is afterwards the same as that of a node which crashed just before it met the other owner. To protect that one, every commit would have to be synced a second time before its answer.
More landmarks would only move the limit, and a log from before protocol 9 has none to give.

## Test

`TestASecondLedgerHoldsADiskThatTookNoChangeAtAll` and `TestLedgersThatPartedManyLandmarksAgoDiffer`, which are expected to fail.

## Cost

None.
