# Two tokens could share one allowance of credits

**Mended.** A surge by one then had the other's bets refused.

## How it showed

An independent test of overload created tokens until two hashes began with the same four digits. Of clusters with 100 tokens, 7% have such a pair.

## Cause

Credits and queues knew a token by the first 16 bits of its hash.

## Fix

A node numbers the tokens whenever its registry changes, and one whose 16 bits are taken gets the next free number. A wider number would have changed the protocol. A token's place in the list would have renumbered the rest at each revocation.

## Test

`TestTokensWhoseHashesBeginAlikeAreDifferentSenders`.

## Cost

A lookup in a map for each call or batch, in place of parsing four digits. When one of such a pair is revoked, the other may change its number, and the node learns its usual rate anew.
