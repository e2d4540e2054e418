# `recover` misjudges two kinds of recovery that were cut short

**Open.** Both came with [our fix for a reseating that was cut short](a-cut-short-reseating-keeps-less.md). That fix stays, since without it `recover` lost bets that it had said it would keep.

## How it showed
A tester of that fix found both in the simulator.

- A recovery begins from an empty log, and is cut short. North returns with everything. `recover` says not to empty south-1, which has nothing, and then keeps the empty log. It lists the shard as at risk.
- Two plain recoveries are each cut short by a power cut, and no disk is lost. `recover` asks for `--accept-loss`, and advises emptying the witness. No bet was lost.

## Cause
A replica reports the entry before the first recovery that it does not know to have taken effect. For an empty log that is zero, which also means that there was none.
And a replica that has committed that first recovery seems to be ahead of a log which contains it.

## Fix
None has been tried. A replica could report the first entry of each such recovery instead. A restored log must not then pass for an empty one.

Until then, copy every data folder before you accept a loss.

## Test
`TestRecoverKeepsTheLedgerBesideACutShortRecoveryOfAnEmptyLog` and `TestTwoPlainRecoveriesThatWereCutShortNeedNoConsentToLoss` are expected to fail.

## Cost
None.
