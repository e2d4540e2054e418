# Founders that came back empty asked for a recovery

**Mended.** While the first nodes were being added again, their replicas said to run `recover`, although every shard took bets.

## How it showed
In the check from outside, in its scenario `founders-return`.

## Cause
An empty disk knows only the founders, and here all of those had lost their data. The replica gave its advice before the owner had made it a learner, although its node already had a route to that owner.

## Fix
A replica advises no recovery while its node knows of an owner. Nodes that hear nobody but each other cannot tell, and still say to start any node that is down first.

## Test
`TestFoundersThatReturnEmptyAskForNoRecoveryBesideAnOwner`.

## Cost
None.
