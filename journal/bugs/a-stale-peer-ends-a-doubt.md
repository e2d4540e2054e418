# A node whose registry had rotted believed a peer that had missed a revocation

**Mended.** The revoked tokens could salvage those nodes, and make a new admin token.

## How it showed
An independent test of [the last fix](lost-registries-vouch-for-each-other.md) revoked `first-admin` and the operator's token while the witness was down. After a power cut, South's `homeward.registry` had one bad bit, and North stayed down.

## Cause
Any copy that was newer than the generation's first ended the doubt. But the lost file may have been newer still.

## Fix
Only a read from the registry's owner ends it. The node still takes a peer's copy, which it needs to find that owner, and saves it with the mark `InDoubt`, so that a restart does not end the doubt either.

We did not have it wait for every peer instead: each may have lost its own.

## Test
`TestANodeThatLostItsRegistryTrustsNoTokenUntilOthersVouchForIt`. It used to require that a peer's copy ends the doubt, and now requires that it does not.

## Cost
If the registry's shard needs `recover` or `salvage` just then, the operator must first remove two files on that node, as its log says.
