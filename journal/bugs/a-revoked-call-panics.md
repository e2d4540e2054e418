# A call whose token was revoked under it got no answer

**Mended.** Its handler panicked, and its connection was closed. The node stayed up, and nothing was lost or shown.

## How it showed
A tester of the fixes for tokens found it with real nodes, in 12 calls of 12 that were held up across a revocation.

## Cause
Such a call ends as `unauthenticated`, since our fix for revoked tokens (`d66f713`). The gateway had counters only for a list of codes, which lacked that one and `internal`.

## Fix
A code that is not on the list has its counter looked up when it is needed.

## Test
`TestEveryEndOfACallIsCounted`, and the tester's case.

## Cost
None.
