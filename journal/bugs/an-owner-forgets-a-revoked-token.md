# An owner took a revoked token that it no longer remembered

**Mended.** [A node that was frozen with its clocks](stopped-clocks-keep-a-token.md) could still place a revoked token's bets as it woke, if the owner had no tombstone for the token.

## How it showed
In the simulator, 512 more tokens are revoked while the node is frozen, and the bet is accepted. There were two other ways to have no tombstone:
a recovery gave up both the token's creation and its revocation, or the token was the configuration's, and its hash had been taken out of the owner's `homeward.toml`.

## Cause
An owner refused only the tokens that it could name as revoked.

## Fix
Once a registry has all 512 tombstones, or has been changed after a recovery or a restore, an owner also refuses a token that it does not know.
The id of a configured token comes from its name, which the registry keeps for ever.

## Test
`TestAFrozenNodePlacesNoBetForATokenWhoseTombstoneIsGone`, in `internal/lab/sim`.
`TestATokenThatARecoveryHasLeftWithNoTombstoneIsInDoubt` and `TestTheIDOfARevokedTokenIsKnownAndItsNamesakesIsNot`, in `internal/core/registry`.

## Cost
In such a cluster, a new token's write is `unavailable` until the owner has heard of the token. `token create` waits for every node that keeps up, and any other is sent it on the next beat.
An owner that has an unsettled rival of its registry goes by the tombstones alone, or it would refuse the rival's tokens for as long as the log cannot be read.
