# During the hold, a new deposit passed an exclusion or a limit that had been lost

**Mended.** The deposit was accepted for good, and did not count under the limit once that was back.

## How it showed
An independent test of restores lost one customer's exclusion and another's limit, and deposited for both before `books resend`.
It also restored a cluster with only plain accounts, and ended just the halt, as the steps said. The first funded bets, whenever they came, were rejected by a hold that nothing had mentioned.

## Cause
The hold stopped a deposit only if its account had a limit in the log that survived. What was lost is just what a shard cannot know.

## Fix
From a loss to the end of its hold, no deposit is decided but a resent one. That is the rule for withdrawals, and it replaces the check of limits. So a hold that was left in force now meets the first deposit, whose answer names the command, and no bet.
The steps and the commands' advice say to end it before any first deposit.

## Test
`TestNoNewDepositIsDecidedFromALossToTheEndOfItsHold`. The simulator's *a salvage puts funds on hold* now covers deposits.

## Cost
Customers cannot deposit during a hold, when they cannot bet either. `status` still raises no alarm for a hold on a cluster with no funded account, since most such clusters will never have one.
