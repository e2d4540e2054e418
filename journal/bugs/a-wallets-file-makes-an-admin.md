# A wallet's copy of cluster.json could make an admin token

**Mended.** If such a copy was handed out, [replace the operator's token](../../docs/security.md#revoking-a-token).

## How it showed
An independent test of the pages put a wallet's token in a copy of `cluster.json`, as they said to. With that token revoked, the copy still made an admin token, and deposited money.

## Cause
The one file that says how to reach a cluster also holds the operators' two tokens, and no command wrote another. Whoever replaced `token` left `operator_token` there.

## Fix
`homeward token create --out` writes a client's file, from the public fields alone and the new token. Every page now gives that to clients.

A copy that was edited by hand still carried the operator's token. So that now has a file of its own, `cluster.operator-token`, which `init` writes.
An older `cluster.json` works as it is. `token create` and `salvage` move the token out of it, and the first comes before any such copy is made. We did not have every command do so, since one that only looks should change nothing.

An independent test found that moving the key out of an old `cluster.json` overwrote a newer token in the operator's file. We let that file win, and the next test lost a newer token in `cluster.json`.
No command can tell which is newer. So if they differ both now stay, commands use the operator's file, and `token create` says so (`TestNeitherOfTwoOperatorsTokensIsDropped`).

## Test
`TestAClientsFileHoldsOnlyItsOwnToken`, `TestNoTokenIsLostBetweenGenerations`, and `secrets-stay-secret` in the outside check. The example wallets are tested with such a file.

## Cost
Operators keep one more file. A script that read `operator_token` must read that instead.
