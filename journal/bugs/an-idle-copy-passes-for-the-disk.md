# `recover` lost bets over a copy from a quiet spell, and passed over the stores

**Mended.** It took bad disks in two sites. [A case with no evidence at all](no-remaining-disk-has-a-sign.md) is left.

## How it showed
An independent test copied South's disk while no bets came, and North ran beside it for 30 s more. North died, South took bets and was put back, and the witness was wiped. `recover` exited 0 without those bets.
In another, `recover` began a second ledger on former voters. Had there been stores, their receipts would have shown that.

## Cause
Peers know an old disk by its mark, which counted only writes, so it stood still. And `recover` looked only at disks.

## Fix
A node that has caught up syncs an empty write whenever its mark has stood for 2 s. One that has not caught up must not, or an old disk would overtake the mark that its peers remember.
To the models and the simulator that is one more write, so the timer is in the driver.

`recover` also reads both stores' receipts through the nodes. It refuses if one goes beyond every remaining log, or is of a later generation. A store that does not answer within 2 s is named, and stops nothing: the lost region's is usually lost too.

## Test
`TestACopyFromAQuietSpellIsKnownToBeOld`, `TestOnlyADiskThatHasCaughtUpMovesItsMark` and `TestARecoveryIsRefusedOnDisksThatAreOlderThanAStore`.

## Cost
An idle node syncs every 2 s, and saves its peers' marks every 5 s. A bet that comes during such a sync waits for it. A dead store delays `recover` by 2 s.
