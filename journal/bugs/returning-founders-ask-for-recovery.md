# Founders that came back empty asked for a recovery

**Mended.** While the first nodes were being added again, their replicas said to run `recover`, although every shard took bets.

## How it showed
In the check from outside, in its scenario `founders-return`.

## Cause
An empty disk knows only the founders, and here all of those had lost their data. The replica gave its advice before the owner had made it a learner, although its node already had a route to that owner.

## Fix
A replica advises no recovery while its node knows of an owner. That left the moments before the add, in which they hear only each other.
So it also advises none if every voter has an empty log, since no recovery goes on from that. It says to start or add nodes, or else to restore a backup.
Nor does it while a peer follows an owner that it does not know, as a returning witness may do first.

## Test
`TestFoundersThatReturnEmptyAskForNoRecoveryBesideAnOwner` and `TestAnEmptyReplicaAsksForNoRecoveryBesideAPeerThatKnowsBetter`.

## Cost
None.
