# A freeze from before the upgrade still hides an exclusion

**Open.** Its reopen lets a customer bet who had excluded themselves.

## How it showed
An independent test of stops excluded and then froze an account under protocol 12, upgraded the cluster, and ended the freeze. The next bet was accepted.

## Cause
Protocol 12 kept one status, so its checkpoints do not hold the exclusion, and its entries must replay to the same state. Only the statement still shows it.

## Fix
None yet, and none has been tried. Before it ends such a freeze, the owner could search the statement back to the last reopen, and restate the exclusion that it finds.

## Test
`TestAnExclusionOutlastsAFreezeFromBeforeTheUpgrade`, which is expected to fail.

## Cost
Somebody must read the statement of each account that was frozen at the upgrade.
