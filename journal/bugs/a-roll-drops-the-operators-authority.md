# A roll dropped the operator's own authority from `cluster.json`

**Mended.** Clients that took the new file could not reach nodes that have an `api.crt`. Nothing was lost.

## How it showed
A tester of the clients found it with real nodes. The file trusted both Homeward's authority and the operator's, and `certificate roll add` left only Homeward's two.

## Cause
If the file trusted the cluster's authority, a roll replaced all that it trusted.

## Fix
A roll replaces only the authorities that bear the cluster's name.

## Test
`TestARollKeepsTheOperatorsOwnAuthorityInTheClientFile`.

## Cost
None.
