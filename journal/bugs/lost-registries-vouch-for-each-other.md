# Nodes that had lost their registries vouched for each other's revoked tokens

**Mended.** A revoked `first-admin` could salvage such nodes, and read their bets.

## How it showed
An independent test of [the first fix](a-bad-registry-revives-a-token.md) rotted `homeward.registry` in two sites, and started them without the third. Deleting the file of one stopped node had the same effect on that node.

## Cause
A node ended its doubt on hearing a peer with no newer registry, though that peer might have lost its own. And a missing file looked like that of a cluster which nobody had changed.

## Fix
Only a read from the registry's owner now ends the doubt. At first [a peer's newer copy did too](a-stale-peer-ends-a-doubt.md). The rule about peers that agree is gone. A flag in the heartbeat would have kept it, at the price of a change to the protocol.
With its first registry, a node leaves an empty `homeward.amended`, so that it can miss the other file. The scrub adds one to the disk of an earlier release.

## Test
`TestANodeThatLostItsRegistryTrustsNoTokenUntilOthersVouchForIt` and `TestARegistryThatIsGoneIsToldFromOneThatWasNeverSaved`.

## Cost
If every node has lost the file, no token works until the registry's shard has an owner, or the operator removes both files.
