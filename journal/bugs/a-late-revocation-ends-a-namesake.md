# A revocation that waited in a paused node ended the next token of that name

**Mended.** The new token's client was refused for good.

## How it showed
An independent test of tokens paused a node under a `RevokeToken`, revoked the token elsewhere, and made another with its name. The node woke, and revoked that.

## Cause
The request had only a name, and was made although its caller had hung up.

## Fix
`token revoke` sends the token's id too, and the registry refuses it for any other. A request with no id waits 100 ms, and is dropped if its caller has gone.
That cannot see a hang-up which the network has lost, so a stock client should send the id. We did not require it, since that would make a script's revocations fail.

## Test
`TestALateRevocationSparesTheNextTokenOfThatName`.

## Cost
One more call in `token revoke`.
