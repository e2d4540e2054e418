# A merge of two recoveries removes a voter that was not drained

**Mended.** Registries are never merged. Each of the [generations](../one-history.md) has one log of its own. The tests are `TestASalvageKeepsTheChangesThatTheNodesKnowOf`.

The rest of this page is from while it was open. A node is removed while it is still a voter, so its shards have one voter fewer until they have moved. No answer was seen to be wrong. `status` shows the shards that are short of a copy.

## How it showed
By reading, and then in the simulator. South recovers without North, and then drains and removes south-2. North later recovers without South, knowing nothing of that, so in its logs south-2 still votes.
A third recovery finds both copies of the registry, and merges the removal.

## Cause
A merge [leaves out a removal](a-later-recovery-removes-a-voter.md) only if the other copy is known to be the later. Here neither is. Two [promises](../../docs/promises.md) then conflict:
a recovery brings back no removed node that a remaining node knows of, and a removal never leaves a shard with fewer voters. The merge keeps the first, since the node's key may be in other hands.

## Fix
None has been tried. To leave the removal out would break the first promise. A merge could drain the node, and remove it once its shards have moved, but the others would have to trust it until then.

## Test
`TestAMergeOfTwoRecoveriesRemovesNoVoter`, which is expected to fail.

## Cost
None.
