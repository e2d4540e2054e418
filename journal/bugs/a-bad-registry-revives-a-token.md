# One bad bit in homeward.registry brought back a revoked first-admin

**Mended.** It lasted from a restart until the node heard a peer.

## How it showed
An independent test of damaged disks flipped the bit, and restarted that node alone. The revoked token read every bet, and stopped the node.

## Cause
Nothing read the file back. At the next start, a damaged one counted as missing, and the node went by the tokens that its generation began with.

## Fix
The scrub reads it every 2 s, with `homeward.peers`, and writes it again from memory. A node that starts with one that it cannot read trusts no token, until a peer's copy or the registry's owner vouches for it. The operator's may see the status meanwhile.
At first any majority would do, and the test then showed an empty witness vouching for it. Asking that one of them have a ledger [was not enough either](lost-registries-vouch-for-each-other.md).

## Test
`TestRotInTheRegistryIsMendedOrElseReported`, `TestANodeThatLostItsRegistryTrustsNoTokenUntilOthersVouchForIt`, and `TestEveryCallByEveryHolderAtANodeInEveryState`, in `test/e2e`.

## Cost
If such a node is the only one left, the operator must remove the file before a salvage.
