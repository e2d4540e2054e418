# A witness took lagging witnesses for another ledger

**Mended.** With three witnesses, a safe majority elected nobody, and `recover` asked for `--accept-loss` although only a minority was dead. No record was lost.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

A tester of the operator's tools found it, in a random run of recoveries that lost nothing. Two witnesses were away during the second recovery. They returned as South and north-2 died,
and witness-1 had a bet that north-1 lacked. Four of seven voters ran, all vouched for, and the shard waited for an owner. Witness-1 said that the other two had been through a recovery that it did not know of.
It had taken part in both.

## Cause

A vote counts only if it comes from an era that the candidate's log [has been through](recoveries-share-an-epoch.md), and a witness forgets the eras that it trims.
So a laggard [names a landmark](recover-stalls-beside-another-era.md) of its era. But a laggard that is a witness has trimmed that entry too. It no longer knows the landmark's era, and named none.

## Fix

A full replica that seeks an owner lists the eras that its log has been through. One winner began each era, so all logs that have it share what came before.
A witness therefore takes for its own past whatever such a list has before an era of its own (`placedByRegion`). It learns nothing that its log would not say if it had never trimmed.
A witness can win only beside a full replica that reaches its first entry, so there is one to tell it. That also serves where the witness lacks the laggard's landmark.

To let the laggard name its newest landmark anyway would be simpler. But a recovery may have left none, if its winner had not heard of protocol 9. The laggard would then pass for a log from before that recovery,
and vote for a ledger that it had given up.

## Test

`TestASafeMajorityElectsAWitnessBesideWitnessesOfAnEarlierEra` and `TestRecoverAsksForNoConsentBesideWitnessesOfAnEarlierEra` in the simulator, `TestAWitnessPlacesAnEraOnlyBeforeOneOfItsOwn`,
and `recover.pml` (in `ccb1f64`), in which a witness learns all of its own past and no other.

## Cost

A new kind of report under protocol 10, with about 5 bytes for each era. Only a log that has been through two recoveries sends it, while it has no owner. Nothing changes on disk.
The shard [still waits](lagging-witnesses-before-protocol-10.md) before that protocol. So it does if the laggards have missed 64 eras, or if all that the witness has left is of an era that an earlier release took from the clock.
