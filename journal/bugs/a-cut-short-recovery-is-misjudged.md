# `recover` misjudged two kinds of recovery that were cut short

**Mended.** Both came with [our fix for a reseating that was cut short](a-cut-short-reseating-keeps-less.md). One gave up a whole ledger that a remaining node had.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed
A tester of that fix found both in the simulator.

- A recovery began from an empty log, and was cut short. North returned with everything. `recover` said not to empty south-1, which had nothing, and then kept the empty log. It listed the shard as at risk.
- Two plain recoveries were each cut short by a power cut, and no disk was lost. `recover` asked for `--accept-loss`, and advised emptying the witness. No bet was lost.

## Cause
A replica reported the entry before the first recovery that it does not know to have taken effect. For an empty log that is zero, which also meant that there was none.
And a replica that had committed that first recovery seemed to be ahead of a log which contains it.

## Fix
A replica reports a list, with the entry before each such recovery. An empty log is a zero in that list. A restored log begins with the note of its origin, so it never is.
Another replica is not ahead if one of those entries covers its log, in the same era (`beganAgainAfter`).

A node whose recovery of some other shard may have made a record is not to be emptied, wherever that recovery began.

## Test
`TestRecoverKeepsTheLedgerBesideACutShortRecoveryOfAnEmptyLog` and `TestTwoPlainRecoveriesThatWereCutShortNeedNoConsentToLoss`.

## Cost
`Replica` has a new field, `before_recoveries`. No election changes.
