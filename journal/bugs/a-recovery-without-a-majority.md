# `status` advised a `recover` that could elect nobody

**Mended.** With North and one node of South dead, `recover --accept-loss` went ahead, blamed the links, and failed after 30 s. `status` then advised it again.

## How it showed
A tester of recoveries found it with real nodes in 2+2+1, and in 87 of 200 random stories in the simulator.

## Cause
Even a recovery that accepts loss needs the votes of most voters, or enough of the cluster to choose new ones. The command did not check that so many answered.

## Fix
If no stopped shard could elect an owner, `recover` refuses. It and `status` say to start one of the silent nodes, with an empty disk if its own is gone.

## Test
`TestNoRecoveryIsAdvisedWhileTooFewVotersAnswerToElectAnOwner`, and the tester's case. `TestTheCureForStoppedShards` and the console's `TestItIsHonestAboutWhatItCannotSee` had required the old advice. Each now requires the new, and the advice to accept loss once a third voter is back.

## Cost
None.
