# A second ledger of an earlier build can pass for a recovered one

**Mended.** Eras are gone, and no epoch makes a node give up its log. See [generations](../one-history.md). The tests are `TestAReplicaStopsRatherThanMixTwoHistories`.

The rest of this page is from while it was open. A node that such a ledger's owner contradicts sets its log aside and follows, where it should stop. The true log stays in `data/set-aside/`.

## How it showed

By reading, and then in a test of the rule. It takes a recovery or a restore under protocol 7, and then a second ledger, which no covered fault can start.
That ledger must have heard of the recovery, and elected an owner, on a build of protocol 8 or 9.

## Cause

Those builds sent a log that was never recovered to the next multiple of 1,024 among the eras. The release before them took a recovery's era from the clock, and so used the same numbers.
They are [now read as a recovery's](a-clocks-era-passes-for-plain.md).

## Fix

We built one: a node that is contradicted in the first 100,000 epochs of such an era stopped, and kept its log. A tester broke it with real nodes. One in 10,240 of that release's recoveries
fell in those epochs, and a node that it had given up then reported two ledgers. That takes only covered faults, so we undid the fix.

No rule serves both. Take two logs that go from era 0 to the first epoch of such an era: one by that release's `recover --accept-loss`, and one by an ordinary election of a second ledger. Their entries can be the same, byte for byte.
A node that the first contradicts must follow it, and one that the second contradicts must stop. Each log then hears of a higher era, and stands. The first must draw an era that says that it was recovered,
or a node that it gave up could outvote it. The second must not. We serve the first.

## Test

`TestAReplicaStopsForASecondLedgerInAnEraThatWasOncePlain` and `TestASecondLedgerThatLeavesAnEraThatWasOncePlainPassesForNoRecovery` are expected to fail. `TestAReplicaSetsItsLogAsideForAnyEpochOfAClock` passes.

## Cost

None. If a node logs that its log has parted, and no recovery gave it up, follow [Two ledgers](../../docs/recovery.md#two-ledgers).
