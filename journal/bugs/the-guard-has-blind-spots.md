# A node may follow a second ledger that it cannot tell from its own

**Mended.** Landmarks are gone. A loss now begins another of the [generations](../one-history.md), and within one the hash chain covers every entry, however long ago two ledgers parted. [Two limits remain](a-second-ledger-can-pass-for-the-first.md). Entries from before protocol 12 have no hash of their data. And a node that could leave no hold may have forgotten that its last entries are committed, and let them be replaced. No rule can tell those from a deposed owner's, so their records are now copied to `set-aside/replaced.jsonl` first, or else the node stops. An entry that cannot be read gets a line that says so. A replica that has been quiet for 5 s saves its commit index, so this concerns only the last seconds of its bets. The tests are `TestAReplicaTakesNothingFromAnotherLedgerOfTheSameEpochs`, `TestWhatAReplicaChecksBeforeItRejoins` and `TestASecondLedgerDestroysNothingOnADiskThatTookNoChangeAtAll`.

The rest of this page is from while it was open. It should stop and keep its records. Instead it may let some be replaced, append the other ledger's to them, or set its log aside. It takes a second ledger, which no covered fault is known to start.

## How it showed

By reading, and for the first two cases in tests.

- The node stopped, but could leave [no hold](a-hold-needs-room.md): it lost power first, or was ended while its disk took no change, not even a rename. Started again, it has forgotten up to a second of its commit index, and lets those entries be replaced.
- The ledgers used the same epochs, and parted before their newest 15 [landmarks](ledgers-of-the-same-epochs.md) and after their first.
- They parted before protocol 9, and no landmark lies in the part that is compared.
- The node is a witness with no landmark of the time, as when it is new.
- The owner's log has been through a restore, a recovery that accepts loss, an earlier release's recovery or nine others. The node sets its log aside, where it is kept.

## Cause

The guard compares what a node has saved with what an owner sends, and both are bounded.

## Fix

Part of the first case is mended. A node that can leave no hold used to exit, and its service manager started it again. Now it stays, serves nothing, and tries every 2 s until the hold is made or it is told to stop.

For three cases no fix is possible. In each, two runs give the node the same disk and the same messages:

| Case | In one run it must stop | In the other it must follow |
| --- | --- | --- |
| No hold | Its last entries were committed, but it crashed before it had saved that, or before it heard. A second ledger's owner replaces them | They were a deposed owner's, and never committed. The next owner replaces them, and may need this node for its majority |
| A new witness | The owner that reaches it first is a second ledger's | That ledger is the only one |
| A recovery with loss | A second ledger was recovered with loss | That ledger is the only other, and its recovery gave this node up. The promise allows both |

For the other two, we built rules by which a node stops whenever it cannot compare. Each stopped sound nodes under covered faults, and was dropped:

| The node stops if | What was seen |
| --- | --- |
| All that it has committed lies before the owner's newest 15 landmarks | In the simulator, a node on a disk from 18 power cuts ago wrote a hold. Without the rule it catches up |
| It has records and no landmark, and the owner's first lies beyond them | `TestAnUpgradeNeedsNoStop` failed: two nodes wrote holds as protocol 9 came into force |

More landmarks would only move the limit. An owner could instead send a hash of the entry that it appends after. That was not built: both sides would have to read their disks before a first append, and wait at any hole.

## Test

`TestANodeThatCouldLeaveNoHoldExitsOnlyOnceItHasOrIsToldTo`. `TestASecondLedgerHoldsADiskThatTookNoChangeAtAll` and `TestLedgersThatPartedManyLandmarksAgoDiffer` are expected to fail.

## Cost

Such a node is down while its process still runs. Its log says why.
