# After a salvage, a new disk put a new operator's token in doubt

**Mended.** That node refused the token everything but the status, for good.

## How it showed
An independent test of operating salvaged a cluster, added a hash to `token_hashes`, and later replaced a disk. The node called the new token `operator-in-doubt`.

## Cause
A node that joins a salvaged generation doubts each hash that it comes with, and of which the salvage knew nothing. It may be a machine with an old file, whose token was revoked. It could not tell a new hash from such an old one.

## Fix
With its plan, an owner offers the hashes that it does not doubt itself, and the new node does not doubt those. Such a token can already administer the cluster through that owner. A later revocation reaches the new node as any other does.

## Test
`TestANodeThatJoinsAfterASalvageBringsBackNoOperator`, which also shows that an old hash stays in doubt.

## Cost
One more field in an offer, which `2920495c` ignores. A hash that no owner lists when the disk joins is still doubted there.
