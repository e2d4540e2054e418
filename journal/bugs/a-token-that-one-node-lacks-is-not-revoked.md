# An operator's token could not be revoked once one node had dropped it

**Mended.** `token revoke` said that there was no such token, while other nodes let it administer.

## How it showed
An independent test of the operator's tools followed the page: it took the old hash out of `token_hashes`, restarted North, and then revoked the token.

## Cause
A node lists only the operators' tokens of its own configuration, and the command asked one node.

## Fix
For such a name, the command asks each node until one lists it, and revokes it there. The page now revokes before it takes the hash out.

## Test
`TestAnOperatorsTokenIsRevokedWhileOnlySomeNodesListIt`.

## Cost
A call to each node, if the first does not list the token.
