# A revoked token kept its memory and its connections

**Mended.** A revoked token's watches of health lived on, and could hold half of the tokens' memory for as long as it liked.

## How it showed
5 s after its revocation, a token's 328 watches still held 23 of the tokens' 48 MiB. Its connections stayed its own too, so no flood could evict them.

## Cause
A request was charged to any valid token that it showed, but only those that need a token were ended by a revocation. Nothing took a connection back from its owner.

## Fix
Health and reflection end with the token that they showed. When the registry changes, a revoked token's connections become anonymous, or go to another token that shares them.

## Test
`TestARevokedTokenIsLeftWithNothing`, in `internal/server/gateway`.

## Cost
None.
