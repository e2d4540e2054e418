# A salvage brought back a revoked operator's token

**Mended.** That token could then make an admin token.

## How it showed
Our pages warned of it. An independent test then showed it, by salvaging from a disk that was older than the revocation.

## Cause
The new generation kept every configured token that no remaining node knew to be revoked. It took "cannot tell" for "valid".

## Fix
Each node tells the salvage which tokens its configuration has, and the new registry puts them all in doubt. Such a token can see the status, and change nothing. A hash that is added later is a full operator's.
We did not revoke them outright: after a second salvage, `status` would have no token with which to see that nodes which were given up still take bets.

The first form of this fix broke the `histories` check. A region that was left in an earlier salvaged generation accepted no token that the operator still had. So a salvage now keeps the token that it replaces, in `former-tokens.json`.

## Test
`TestDisksOfAnEarlierSalvageCanBeSalvagedAgain` and `TestEveryCallByEveryHolderAtANodeInEveryState`, in `test/e2e`.

## Cost
After a salvage, only the folder that it ran in can administer the cluster, until that makes more tokens.
