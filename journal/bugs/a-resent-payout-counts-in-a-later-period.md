# Winnings that came back after a loss made room in a later period

**Mended.** If a loss limit's period ended between a lost payout and its return, or the limit was first set in between, the customer could lose that much more. No money was made.

## How it showed
By reading, while [the order of lost limits and payouts](resend-passes-over-terms.md) was mended. That order helps neither a limit which survived, nor one that the customer sets during the hold.

## Cause
An entry counts in the period in which it is written. Neither a file's line nor a rebuilt credit says when it was first written.

## Fix
A lost credit was first written after the last entry that its shard kept. So until the hold ends, a payout counts only under a limit that survived, and whose period still holds that entry's time.
Reversals and undoings go by the same rule, or a wrong payout and its reversal would together use up the limit. But each [counts wherever its payout does](an-upgraded-holds-reversal-leaves-room.md). The owner writes in the entry which counts leave it out, so replicas need not agree on what they know of the loss.

| Option | Why not |
| --- | --- |
| Let no credit of a hold make room | A bet and its payout that both come back on their own day would count as a loss, and shut the customer out for up to a month |
| Go by the account's own last entry | The same, for a customer who had none yet that day |
| Let the count fall to zero, and no lower | Yesterday's winnings would pay for a rebuilt bet of today's |
| State a position in `refunds`, as a release does | One position cannot leave out the day and keep the month, if both counts began at one entry |

## Test
`TestAPayoutFromAnEarlierPeriodMakesNoRoomWhenItIsResent`, `TestAPayoutThatComesBackMakesNoRoomUnderALimitFromAfterTheLoss`, and `TestLostWinningsMakeRoomOnlyUnderALimitThatSurvived` on real processes. The ledger's model and the referee have the rule.
The outside check cannot see when a hold ends, so it allows either count for these entries.

## Cost
A field in format 9, and the names of the accounts that set a first loss limit during a hold. If a period has ended since the shard's last kept entry, winnings that truly belong to the new one make no room in it, and such a reversal uses none.
A credit that is rebuilt while protocol 14 is in force still counts. After an upgrade during a hold, that time may be unknown, and no payout then makes room until the hold ends.
