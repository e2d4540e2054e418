# A node whose log has parted gives up what it shares with the cluster too

**Mended.** No node sets a log aside any more. With [generations](../one-history.md), one that was given up keeps its disk in place, and a salvage can go on from it. The tests are `TestNodesOfTwoGenerationsExchangeOnlyThatFact`, and the stories in `internal/lab/sim/testdata/losses.table`.

The rest of this page is from while it was open. `recover --accept-loss` goes on without bets that both regions had synced, although one region's disk is sound. It lists their shards. The bets are in that node's `data/set-aside/`, and no command brings them back.

## How it showed
The outside check found it with real nodes, in the scenario `histories`. South had been given up, and returned. It set its disk aside, and lost power before it had fetched the log again.
The witness was wiped, North stayed down, and a second `recover --accept-loss` went on from the first entry. A later run so lost all of its 5,880 bets, and its markets.

## Cause
A log that has parted goes aside whole. Until the node has caught up, the bets from before the parting have one copy fewer.

## Fix
We built one: the node copied each such log aside, and cut it back to what the owner was not known to lack. That mended this case. A tester then broke it in three ways, with real nodes, and we undid it.

| What it took | What happened |
| --- | --- |
| Two ledgers that had parted in one epoch, with no landmark to tell | The cut removed the only evidence, and kept the other ledger's entries. The regions differed for good, and `status` said that all was well |
| Room for less than twice the log | The copies used it up. The node filled its disk, and no shard had every copy |
| A log of a shard in which the node had no seat | It was never cut, so rot in it could never be healed |

Keeping only a part in which both logs have the same landmark might mend the first, and was not built. It would not mend the others.

Until then, bring the other region back, restore a backup, or [put the disk back by hand](../../docs/recovery.md#damaged-disks), before you accept a loss beside a node that has just set its disk aside. `recover` now points there. That does not help a shard whose log went aside by itself.

## Test
`TestANodeThatIsOverruledKeepsWhatItSharesWithTheCluster`, which is expected to fail. `TestADiskThatWasSetAsideCanBePutBack` shows the cure by hand.

## Cost
None.
