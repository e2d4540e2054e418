# A node with no room to set one log aside keeps restarting

**Mended.** No node sets a log aside any more, so none needs room for that. See [generations](../one-history.md). The tests are `TestNodesOfTwoGenerationsExchangeOnlyThatFact`.

The rest of this page is from while it was open. It restarts every 2 s, so a stopped shard of which it has the only copy cannot be recovered. `status` does not say why, and may advise giving the node up. That would lose those bets, with consent. Making room loses nothing.

## How it showed
A tester of [the fix that sets one log aside](a-cut-short-recovery-costs-other-shards.md) found it with real nodes. North had been overruled in one shard, and had less room than that shard's log. Before that fix, the same faults lost the bets outright.

## Cause
The log is copied before it is emptied, since it may be the last trace of some bets. If the copy fails, the node keeps the log, and stops again when the owner reaches it. Only its own log says `cannot copy the log`.

## Fix
None. To empty the log with no copy would destroy what may be needed, and to set the whole disk aside is the loss that was mended. The node could stop only that replica, and say so in its status. That was not built.

## Test
`TestANodeWithNoRoomToSetALogAsideStaysUpForItsOtherShards`, which is expected to fail.

## Cost
None.
