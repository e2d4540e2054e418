# A salvage saved the old admin token as the operator's

**Mended.** The file then looked right, and no node took its token.

## How it showed
An independent test of salvages left it as a lead. It takes a `cluster.operator-token` that is missing as the salvage ends.

## Cause
With no such file, the token in `cluster.json` was taken for the one from `init`. It was also left out of `former-tokens.json`.

## Fix
The plan decides. A salvage replaces that token only in a cluster that is older than generations.

## Test
`TestASalvageTakesNoAdminTokenForAMissingOperatorsToken`.

## Cost
None.
