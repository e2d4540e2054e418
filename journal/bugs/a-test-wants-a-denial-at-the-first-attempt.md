# The upgrade tests failed when a revoked token's bet took two attempts

**Mended.** The tests were wrong. No revoked token got in.

## How it showed
`TestAnOlderReleaseIsUpgradedUnderLoadWithOneStop` failed once in eight runs, after its power cut. A revoked token's bet was "in doubt (access denied)", where the test wanted `ErrDenied`.

## Cause
A denial speaks for one attempt, so the SDK leaves a bet in doubt if it has made another. `TestARefusedTokenSaysNothingOfAnEarlierAttempt` holds it to that.
A second attempt is likely just after a restart. A node that has yet to check its tokens answers `unavailable`, and one that has must ask the registry's owner before it denies, which can outlast a hedge. The failure did not show which it was.

## Fix
Both upgrade tests send new bets until one is denied outright. Each must be denied, outright or as the cause of its doubt. Each is now also resolved with a good token, and must be `aborted`.

## Test
`mustDeny`, in `test/integration/upgrade`.

## Cost
None.
