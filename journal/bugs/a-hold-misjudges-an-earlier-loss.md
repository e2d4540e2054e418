# A hold misjudged what an earlier loss or an earlier release had left

**Mended.** Funds could stay on hold for good, a market could pay both sides of a resettling, and a true withdrawal could be refused. No release had these rules.

## How it showed
An independent test of restores had two losses in a row, and upgraded a cluster during its hold.

## Cause
1. A market that lacked a reversal was cleared only once it was out of debt. One that an earlier loss had overdrawn never was.
2. A second loss during a hold counted as part of the first. Plain accounts trade without ending a hold, so every market that had closed since passed for one that may have lost bets.
3. A checkpoint of protocol 14 has the hold, and nothing of its loss. That was read as a loss before every close, which had taken nothing back.
4. The first mend of the third case did not note that the loss's halt was over. So the second case came back after an upgrade, as a later independent test showed.
5. The next mend dated the end of that halt by the checkpoint's newest halt or resume. A market that had closed before a later, ordinary halt could still be overdrawn.

## Fix
1. The market is cleared once it owes no more than before the record that marked it.
2. A shard notes when a loss's halt ended, and when the next began. For plain accounts, a close from between the two has survived.
3. Such a loss is dated by the newest opening, and marked as partly known. A withdrawal may then leave a debt if its account has had a charge, as in `88e2db18`, or is in debt already.
4. Loading such a checkpoint notes the end of the halt, if no loss's halt is in force.
5. It takes that halt to have ended as it began.

## Test
`TestAnEarlierLosssOverdraftKeepsNoLaterHold`, `TestAPlainMarketThatClosedBetweenTwoLossesIsNotOverdrawn`, `TestAHoldFromACheckpointWithoutItsLossKnowsWhatItCannotTell` and `TestAHoldFromACheckpointWithoutItsLossTellsAPlainCloseBeforeTheNextLoss`.

## Cost
Two numbers for each loss, while a hold lasts. A lost close that is sent only after the halt passes for one that survived if a second loss follows, as it would after the hold. In the third case a mistyped withdrawal can become a debt, which `books check` shows.
In the last, a close that was sent again during the first halt passes for one that survived, if a second loss follows. A plain payout of that market's lost stakes is then refused.
