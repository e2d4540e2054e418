# A restore took a salvage that had been abandoned, and left out every later bet

**Mended.** It exited 0, and no alarm had told of the bets in the abandoned generation.

## How it showed
An independent test of restores salvaged South, went back to the other sites' old disks, and placed 20 bets. A restore from both stores had none of them.

## Cause
Whatever an ancestor held beside its successor counted as given up by the salvage, even if it came later. Nodes looked only at their own generation's receipts.

## Fix
If a store's newest receipt is the ancestor's, and is for entries that would be left out, the operator must give up one generation by name. Clocks only raise that question, and never answer it.
A node also looks for receipts of generations that come down from its own, and raises `HomewardLedgerWentBack`. That needs no clock.

## Test
`TestAGenerationThatWasInUseLastIsNeverPassedOver` and `TestAReturnToAnEarlierGenerationRaisesTheAlarm`.

## Cost
One listing for each shard when a node starts, and one in each round while the alarm lasts. If the abandoned generation's clocks were fast, only the alarm tells of it until its receipts' time has passed.
