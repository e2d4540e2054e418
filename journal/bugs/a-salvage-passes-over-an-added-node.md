# A salvage passed over a running node that no remaining registry listed

**Mended.** It gave up that node's bets, and exited 0.

## How it showed
An independent test of salvages added south-2, damaged `homeward.registry` on South's nodes, and lost the other sites' disks. After the documented cure, `status` left south-2 out, and the salvage lost 6 of 40 answered bets. When the added node had the last disk, `status` said that no node had a ledger.

## Cause
Without that file, a node goes back to the members that its generation began with. A survey kept only the listed members, and those nodes of `cluster.json` that were silent. One that answered was dropped.

## Fix
A node that answers with a disk of this generation counts as a member. If the list calls it removed, only a salvage takes it, and only if it holds entries: it may have been added again.

## Test
`TestASalvageTakesANodeThatAnOldListOfMembersLacks`.

## Cost
The node begins the new generation as draining. It is found only if the operator's `cluster.json` names it.
