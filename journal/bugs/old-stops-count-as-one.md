# Stops that are made before the upgrade ends count as one

**Mended.** No node makes such a stop any more. Those that `2920495c` has stored keep the meaning that they had there.

## How it showed
An independent test of stops suspended a market twice and froze an account twice under protocol 12, finished the upgrade, and ended the newer of each. Both took bets.

## Cause
Under protocol 12 each stop overwrites one status, and old entries must replay as they did.

## Fix
[Protocol 12 has left live clusters](../protocol-12-leaves.md), so every new stop stands by itself from the first moment. Stored ones are left as they are. An owner could remember the overwritten stops from a replay, as it does [an exclusion](an-old-freeze-hides-an-exclusion.md). But no old entry says whether it was a second stop or a renewal of the first, and under `2920495c` its sender could count on one reopen ending both. We did not build it.

## Test
`TestTwoStoredStopsOfProtocol12CountAsOne`, and `TestStopsOfProtocol12OutlastLaterOnes` with the real release.

## Cost
Stops that overlapped under `2920495c` must be made again after the upgrade, as the changelog says.
