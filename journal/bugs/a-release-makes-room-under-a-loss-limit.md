# The release of an older bet made room under a loss limit

**Mended.** A customer with a loss limit of 0 could stake, and lose, all that an earlier bet gave back.

## How it showed

An independent test of the back office found it. A customer has an unmatched bet of 5,000, sets a loss limit of 0, and cancels the bet. The account read "5000 of 0 left". A limit of 100 let 5,100 in.

## Cause

A refund states its debit's position, and counts only where that debit does. A release stated nothing, and was taken off every count. Nor was zero special, so winnings also gave room under it.

## Fix

Zero allows nothing, whatever the count. From protocol 15, the owner looks up the debit of a release, if the account has a loss limit, and the credit states it as a refund does. A credit that states none counts as before, so old logs replay unchanged.

At first, a salvage that undid such a credit added it to the count, although it had given no room. An independent test suspected that from the code. The undoing now states the same debit as its credit.

Two cheaper ways were weighed, and not built:

- To give back at most what the count has in stakes needs no lookup. But a customer could then release an old bet piece by piece, after each new one.
- The market could send the bet's time along. But that is another shard's clock, and says nothing exact about a limit that was set at that moment.

## Test

`TestALossLimitOfZeroAllowsNothing`, `TestUndoingAReleaseTakesOnlyTheRoomThatItGave` and `TestAReleaseGivesRoomOnlyToTheCountThatHadItsDebit`. The ledger's model, the referee, the audit and `test/promises` each find the debit for themselves.

## Cost

One search of the statement for each release to an account with a loss limit, and batch format 9. If the debit has gone to the archive, that credit [waits for a store](a-release-under-a-loss-limit-needs-a-store.md), even where its market needs none. A count keeps any room that it gained before the upgrade, until its period ends.
