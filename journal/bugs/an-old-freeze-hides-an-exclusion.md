# A freeze from before the upgrade hid an exclusion

**Mended.** Its reopen let a customer bet who had excluded themselves.

## How it showed
An independent test of stops excluded and then froze an account under protocol 12, upgraded the cluster, and ended the freeze. The next bet was accepted.

## Cause
Protocol 12 kept one status, so its checkpoints do not hold the exclusion, and its entries must replay to the same state. Only the statement still shows it.

## Fix
The upgrade replays the log, so an account now remembers that a freeze overwrote an exclusion. The reopen of its last other stop leaves it excluded, and says so in its entry.
Only the owner acts on that memory, so replicas that have it from different sources still apply the same entries alike. We did not search the statement at each reopen: it may be years long, and in a store.

## Test
`TestAnExclusionOutlastsAFreezeFromBeforeTheUpgrade`, `TestAFreezeInAnOldCheckpointHidesAnExclusionIfItMay`, and `TestStopsFromTheLastReleaseOutlastLaterOnes` with the real release.

## Cost
Such an exclusion is not listed, and cannot be ended, until the others have. Until protocol 13 is in force, the reopen [is undecided](a-freezes-end-lifts-an-exclusion-in-an-upgrade.md).
A node that must keep an old checkpoint cannot tell, and takes any freeze that followed another change to hide one. That costs one more reopen, which the audit does not expect.
