# `token revoke` denied a token that only a silent node listed

**Mended.** It said that there was no such token, which administered again when that node returned.

## How it showed
An independent test of the operator's tools took an operator's hash out in both regions, and revoked it while the witness was down.

## Cause
Nodes that gave no status were left out, so their silence counted as not having the token.

## Fix
The command says that the token is not revoked, and names the nodes that it could not ask.

## Test
`TestARevocationNamesTheSilentNodeThatMayListTheToken`.

## Cost
None.
