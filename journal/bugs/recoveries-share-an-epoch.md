# Two recoveries shared an epoch

**Mended.** With every clock right, one epoch got two owners: a bet accepted after the last recovery was lost, a cursor into lost records was accepted, and a good backup was spoilt.

**Since replaced.** This page is about `recover --accept-loss`, or the guards that told its histories apart. [Generations, salvage and the hash chain](../one-history.md) took their place.

## How it showed

After an earlier recovery, South went on without North. South and the witness were then lost, and North went on with `--accept-loss`. Both began the same epoch, so when South returned, Raft took the two logs for one.

## Cause

A recovery went to the newest epoch plus a million, or to the wall clock's milliseconds if that was more. For 1,000 s after one recovery the first always won. A wrong clock made it so for good.
Two restores of one backup could share their epochs likewise. The pages excused it by having the operator wipe the nodes that were given up.

## Fix

Two such recoveries may run on disks that remember nothing, so no counter can keep them apart. Each now draws an era at random, from its boot's random id.
A smaller jump, or microseconds, would have passed the first test and left the clock in charge.

Without a clock the later recovery may have the lower epochs. That had four consequences:

- The node that was given up could win an election by everyone, as the one with the "newest" log. A winner now needs a majority of votes from eras that its own log has been through.
- An owner that heard of the higher epoch would count on from it, into epochs that other lost nodes had used. It now moves to a new era instead.
  If its log has never been through a recovery, that is a *plain* era, for which no node gives up committed records.
  A vote from a log that ends in one always counts (`TestOnlyALogThatHasBeenThroughARecoveryHasParted`).
- The feed would wait for ever to reach a cursor in the higher era. It now asks the owner, and refuses the cursor.
- Its copy of the registry would pass for the newest: see [a-given-up-registry-returns](a-given-up-registry-returns.md).

A recovery that accepts loss skips eight times the width of a draw, so it usually has the higher era anyway.

## Test

`TestANodeThatWasGivenUpMayReturnWithItsDisk` in the simulator, with every clock 57 years behind. `TestRecoveriesThatKnowNothingOfEachOtherShareNoEpoch` on real processes.
`TestACursorIsRefusedEvenIfTheEraThatWasGivenUpIsTheHigher`. `recover.pml` (in `ccb1f64`) has no clock, and lets any node return.

## Cost

It is a chance and not a proof: 1 in 140 million for a pair of recoveries that know nothing of each other. Epochs have up to 18 digits, and beyond 2^53, which takes about eight recoveries with loss, a reader of `status --json` may round them, as JavaScript does. The API and the console send them as strings.
If the node that was given up has the higher era and returns in a total power cut, an operator must recover without it once more.
A replica that won a drawn era and wrote its grant nowhere else looks like such a node. Its vote counts again only once an owner has replaced that entry. That stopped no election that we could build, since it can win one itself (`TestAGrantThatOnlyItsWinnerHoldsStopsNoElection`). Nothing that is sent or stored has changed, but an older node does not keep the new rules.
