# A node with an empty disk believes a removed node's old letter

**Mended.** An empty disk takes no registry until it has taken its generation from an owner, and a removed node owns nothing. Letters are gone: see [generations](../one-history.md). The tests are `TestANodeWithAnEmptyDiskTurnsARemovedNodeAway`, `TestWhichGenerationAnEmptyDiskTakes`.

The rest of this page is from while it was open. It takes the removed node as a peer, and takes its old registry, until it hears a member. It does not count that registry as current meanwhile.

## How it showed

In the simulator. south-2 was removed while it was down, and was started again. north-1 had lost its disk, and was cut off from the members.

## Cause

A [letter](newcomer-is-turned-away.md) counts if it is later than the reader's registry, and an empty disk has only the founding one.

## Fix

None. Nothing that the node has tells that letter from a true newcomer's, and to refuse both stops shards that have a safe majority.
Three rules were tried in the simulator. Each turns the removed node away, and each does more harm than the bug:

| A node with an empty disk | What was seen |
| --- | --- |
| Believes no letter | It never rejoined a cluster whose founders had all been replaced. Nor could it be recovered from a newcomer, as below |
| Believes letters only once nodes of two sites have shown them | When a newcomer had the last copy of the ledger, `recover --accept-loss` elected nobody. Two removed nodes would also pass this rule |
| Believes only a caller that has an owner, until an operator recovers | In the same case `recover` refused, since the two nodes did not hear each other. `status` advised mending a sound link, or stopping one side, which may be the last copy |

In that case the node hears just what it hears in this bug: one caller, with a founder's letters. So until an operator acts, no rule can refuse one and take the other.
And `recover` must see that the nodes hear each other before it acts, or each side could start a ledger of its own.
It believes a removed founder in the same way. If a removed node's key may be in other hands, [replace the authority](../../docs/security.md).

## Test

`TestANodeWithAnEmptyDiskTurnsARemovedNodeAway`, which is expected to fail. `TestANodeWithAnEmptyDiskIsRecoveredFromANewcomerAlone` is what a fix must not break.

## Cost

None.
