# An older release's recovery can pass for a second ledger

**Mended.** Eras are gone, and no node runs beside an earlier release. See [generations](../one-history.md). The tests are `TestASalvageSharesNoEpochWithARecoveryThatItKnowsNothingOf`.

The rest of this page is from while it was open. A node that `recover` gave up returns, and stops with "no recovery explains it", where it should set its log aside and catch up. It keeps its data. Nothing is lost that was not listed.

## How it showed
A tester of the operator's tools found it with real nodes, halfway through an upgrade from `73b537c`. A recovery that lost nothing elected an upgraded node. That was taken back to the older release, and won a second recovery, with `--accept-loss`.

## Cause
An epoch [says whether a loss may lie behind it](../../internal/base/topology/epoch.go). The older release takes its era from the clock, or goes one further if the log is already past that. The second says nothing.

## Fix
None. To count a step of one era as a loss would not help a node that had missed the first recovery too. To have the first recovery draw an era that allows for loss would blind [the guard](the-guard-has-blind-spots.md) for good, in every cluster that is recovered during its upgrade.
We keep the error on the safe side. Follow [two ledgers](../../docs/recovery.md#two-ledgers), and keep the side that you recovered.

## Test
`TestAReplicaSetsItsLogAsideForAnEarlierReleasesSecondRecovery`, which is expected to fail.

## Cost
None.
