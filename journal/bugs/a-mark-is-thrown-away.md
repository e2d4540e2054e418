# `recover` lost a bet although a remaining node had been shown the proof

**Mended.** It took bad disks in two sites. [A case with no evidence at all](no-remaining-disk-has-a-sign.md) is left.

## How it showed
In the simulator, South took a bet with the witness. North got only South's heartbeats, and South never heard North. South's disk was put back, and the witness was wiped.
The copy passed for intact, and `recover` led a new epoch without the bet. The same happened if the heartbeats came late, before or behind those of South's next boot.

## Cause
A node took a mark only from the boot that had confirmed the newest of its own frames. That rule is from when [boots had no order](late-proof.md), and a late mark could make a sound disk old.

## Fix
A node takes the mark of every frame, even of one that it refuses because a later boot has overtaken it. The disk's own node [knows which marks it has made good](a-mark-from-before-a-catch-up.md), so the old rule is gone.

One mark is still passed over: that of a boot before one which the node has heard say that it has caught up. A heartbeat tells only the highest mark, so this one would hide the later boot's.

## Test
`TestARecoveryHeedsAMarkHoweverItsFrameCame`, `TestARecoveryHeedsAMarkThatWasOnItsWayAtARestart` and `TestAPeerIsToldTheFurthestThatItsDiskWasSeenToCome`. The script `a-late-proof-leaves-a-sound-disk-alone` passes unchanged.

The test of the remaining limit had been failing for this reason: South's last frames reached North as it started. It now lets them be lost first.

## Cost
A peer that missed the catch-up, or has restarted since, can still take a mark that was made good. The disk stays sound. But until its marks pass that one, this peer cannot prove a second rollback to a copy from after the catch-up.
