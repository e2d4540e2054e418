# Winnings that come back after a loss make room in a later period

**Open.** If a limit's period ends between a lost payout and its return, the customer may lose that much more in the new one. No money is made.

## How it showed
By reading, while [the order of lost limits and payouts](resend-passes-over-terms.md) was mended. That order does not help a limit which survived.

## Cause
An entry counts in the period in which it is written. Neither a file's line nor a rebuilt credit says when it was first written.

## Fix
None yet. Two were weighed, and neither built. If no credit of a hold made room, then a bet and its payout that are both rebuilt would count as a loss, and shut the customer out for up to a month.
A credit could instead carry the time at which its shard's log was cut, and count only in a period that holds that time too. That is a new field of the format, and a new rule for each checker.

## Test
`TestAPayoutFromAnEarlierPeriodMakesNoRoomWhenItIsResent` is expected to miss.

## Cost
The extra room is at most the winnings that came back, and ends with the period.
