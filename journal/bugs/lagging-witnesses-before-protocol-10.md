# Before protocol 10, a witness takes lagging witnesses for another ledger

**Mended.** Eras are gone, so a vote counts whatever its log has been through. See [generations](../one-history.md). The tests are `TestMandates`, and `losses.table`.

The rest of this page is from while it was open. A safe majority elects nobody, and `recover` may ask for `--accept-loss` although only a minority is dead. Nothing is lost.

## How it showed
It is what remains of [a bug that protocol 10 mends](a-witness-disowns-lagging-witnesses.md). It takes two recoveries, two witnesses of three that missed the second, and then an outage that leaves the third with the longest log.
That witness says that the others have been through a recovery that it does not know of.

## Cause
A witness forgets the eras that it trims. A region can remind it, but older nodes do not know that report, so it is sent only under protocol 10.

Two cases remain under that protocol. A report lists 64 eras, so it does not place a laggard that has missed as many. With that bound lowered to 2, the simulator shows the same wait.
And it places nothing before an era that an earlier release took from the clock, since two ledgers may have come to that by different ways. That matters only if the witness has no later era, and the laggards have not caught up since before the upgrade.

## Fix
None for an older protocol. Finish the upgrade, or bring back a node that has the longest log.

To let a laggard name its newest landmark anyway is unsafe, as the other page says. What is left to try is to have a witness keep on its own disk the eras that it trims. That needs no new message, but helps only with what it trims from then on.

## Test
`TestAWitnessCountsLaggingWitnessesBeforeProtocol10` and `TestAWitnessPlacesALaggardHoweverManyErasItMissed` are expected to fail.
`TestAWitnessPlacesAnEraOnlyBeforeOneOfItsOwn` requires the refusal across a clock's era, which is needed for safety.

## Cost
None.
