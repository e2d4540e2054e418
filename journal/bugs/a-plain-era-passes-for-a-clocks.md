# A second ledger of an earlier build can pass for a recovered one

**Open.** Once that ledger has drawn an era of its own, a node that its owner contradicts sets its log aside and follows, where it should stop. The true log stays in `data/set-aside/`.
While that ledger stays in its era, the bug is mended.

## How it showed

By reading, and then in a test of the rule. It takes a recovery or a restore under protocol 7, and then a second ledger, which no covered fault can start.
That ledger must have heard of the recovery, and elected an owner, on a build of protocol 8 or 9. What remains takes another election, after it has heard of a yet higher era, or 100,000 ordinary ones.

## Cause

Those builds sent a log that was never recovered to the next multiple of 1,024 among the eras. The release before them took a recovery's era from the clock, and so used the same numbers.
They are [now read as a recovery's](a-clocks-era-passes-for-plain.md).

## Fix

Such a log counted up from its era's first epoch, and a clock could give any. So a node that is contradicted in the first 100,000 epochs of such an era stops, and keeps its log.

No rule mends the rest. Take two logs that go from era 0 to the first epoch of such an era: one by that release's `recover --accept-loss`, and one by an ordinary election of a second ledger. Their entries can be the same, byte for byte.
Each then hears of a higher era, and stands. The first must draw an era that says that it was recovered, or a node that it gave up could outvote it, and its acknowledged bets would be lost.
The second must not, or the true nodes give up their records for it. We serve the first, which takes only covered faults.

## Test

`TestAReplicaStopsForASecondLedgerInAnEraThatWasOncePlain` and `TestAReplicaSetsItsLogAsideForAnyOtherEpochOfAClock`.
`TestASecondLedgerThatLeavesAnEraThatWasOncePlainPassesForNoRecovery` is expected to fail.

## Cost

One in 10,240 of that release's recoveries fell in those epochs. A node that it gave up, and that returns with records which it dropped, stops until an operator moves its data aside.
If a node logs that its log has parted, and no recovery gave it up, follow [Two ledgers](../../docs/operating.md#two-ledgers).
