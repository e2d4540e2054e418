# A wallet's copy of cluster.json could make an admin token

**Mended.** If such a copy was handed out, [replace the operator's token](../../docs/security.md#revoking-a-token).

## How it showed
An independent test of the pages put a wallet's token in a copy of `cluster.json`, as they said to. With that token revoked, the copy still made an admin token, and deposited money.

## Cause
The one file that says how to reach a cluster also holds the operators' two tokens, and no command wrote another. Whoever replaced `token` left `operator_token` there.

## Fix
`homeward token create --out` writes a client's file, from the public fields alone and the new token. Every page now gives that to clients.

`cluster.json` remains the operators' secret, with both of its tokens, since their scripts read them there. A copy of it that is edited by hand still carries the operator's token.

## Test
`TestAClientsFileHoldsOnlyItsOwnToken`. The example wallets are tested with such a file.

## Cost
None.
