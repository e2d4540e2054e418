# No salvage could restart a shard beside a replica that had been cut back

**Mended.** The shard stayed stopped, and `status` went on asking for a salvage.

## How it showed
The simulator rotted an owner's newest entries just after a salvage of 2+2+1, with one region still dead. The node repaired itself by cutting that replica back. Ten more salvages elected nobody.

## Cause
Every node that signs a plan counts as intact in the new generation. But the disk marks a replica that was cut back until its state is next written, and at each boot that mark makes it count as having lost its data.
A replica with no owner writes no state, so the mark outlasted every plan, and only two voters of five were intact.

## Fix
A replica that was cut back writes its state when a salvage stops its node. One that is cut back after that still counts as having lost its data.

## Test
`TestACutBackReplicaSavesItsLossWhenASalvageStopsIt`, and seed 11 of `TestReconcilingUnderAimedFaultsEndsOrRaisesItsAlarm`.

## Cost
One write, in a salvage.
