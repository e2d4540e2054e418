# A recovery undid changes to the registry

**Mended.** `recover --accept-loss` stopped shards that were taking bets, and could bring back a revoked token or a removed node, or lower the protocol.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

South-3 was down while south-4 was added. North and south-1's disk were then lost. The four shards that `recover` listed started, and the four others
stopped: south-4 was running and had their bets, but was gone from `status`.

## Cause

The recovery gave up the end of the registry's shard. The nodes went on with their copies, until `recover` wrote its audit entry on top of what the log
still had. That had a later epoch, so every node took it in place of its copy.

## Fix

Before any change, a node writes again whatever its copy has and the log lacks: nodes, tokens, the emptied region and the protocol. If it hears of a newer
copy, it first waits for that. Each of those notes names the copy that it restores, and nodes keep their own until an ordinary note follows. So
no revoked token works even for a moment, and if the writer dies, the next one goes on from there. `homeward actions` shows the notes.
A recovery of the registry's shard also takes an epoch beyond that of the copies, or no change would ever replace them.

That needs the newest copy to reach the others, so `recover` accepts no loss while it is only on nodes that they do not hear.

## Test

`TestARecoveryUndoesNoRevocationRemovalOrUpgrade`, `TestAnAddThatARecoveryGaveUpOutlastsTheNextChange`, `TestARestorationBringsBackEveryLostChangeOrShowsNone`,
`TestARecoveryPassesTheEpochOfEveryCopyOfTheRegistry`, `TestLossIsNotAcceptedWhileTheNewestRegistryIsCutOff`,
`TestARecoveryKeepsTheChangesThatTheNodesKnowOf`.

## Cost

The first change after such a recovery takes one more write for each that was lost. A change may be 928 bytes long, and not 1,024.
The notes have a new field and need no new protocol: an older release ignores it and reaches the same registry, though it shows the steps between.
