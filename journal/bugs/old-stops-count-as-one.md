# Stops that are made before the upgrade ends count as one

**Open.** Bets get in, as they did in `2920495c`.

## How it showed
An independent test of stops suspended a market twice and froze an account twice under protocol 12, finished the upgrade, and ended the newer of each. Both took bets.

## Cause
Under protocol 12 each stop overwrites one status, and old entries must replay as they did.

## Fix
None yet. An owner could remember the overwritten stops from a replay, as it does [an exclusion](an-old-freeze-hides-an-exclusion.md). But no old entry says whether it was a second stop or a renewal of the first, and under `2920495c` its sender could count on one reopen ending both. We did not build it.

A node that runs `2920495c` cannot be mended. As an owner it [lifts an exclusion with a freeze](a-freezes-end-lifts-an-exclusion-in-an-upgrade.md), and as a gateway it [takes an ended halt for one in force](an-ended-halt-succeeds-in-an-upgrade.md).

## Test
`TestTwoStopsOfProtocol12StayApartAfterTheUpgrade`, which is expected to fail.

## Cost
Stops that overlapped must be made again after the upgrade.
