# A release under a loss limit needs a store

**Open.** No answer is wrong. While neither store answers, a release is undecided if its account has a loss limit, and its bet's debit is in an evicted volume. By default that bet is over 30 days old.
During a loss's hold, a reversal waits in the same way [for its payout's credit](an-upgraded-holds-reversal-leaves-room.md).

## How it showed

An independent test took both stores away. All 39 releases to accounts with a loss limit stayed undecided, although their market needed no store. It came with [the fix of the room that they gave](a-release-makes-room-under-a-loss-limit.md).

## Cause

The credit states its debit's position, and only the statement has that. A live market's keys stay in the index, but an account's old debits do not.

## Fix

None is built.

| Idea | What stands in its way |
| --- | --- |
| Give no room if the debit cannot be read | If the count does have that debit, later bets are rejected for good by a limit that they do not pass. That trades a wait for a wrong answer, which no check of a statement could tell from any other |
| Search only from the anchor before the count's first entry | It is exact, and would spare most releases while `keep_local` is longer than the limit's period. But an idle account's count moves on only with its next entry, so the search would need the decision's time |
| Have the market keep the debit's position with its bet | Every funded bet's record would grow, and older ones would lack it |

An independent test of salvages found a worse case, which came with [the fix for reversals in a hold](an-upgraded-holds-reversal-leaves-room.md). A charge that must be rebuilt looks up its credit too. With both stores away and that credit evicted, reconciling does not end, and every funded bet waits for it.
That fix stays, since without it a bet passes its limit. The second option above would cure both. This case has no test of its own yet, and it may be for good if the payout's volume is lost.

## Test

`TestAReleaseUnderALossLimitNeedsNoStore`, which is expected to fail. It also shows that the credit is made once a store is back.

## Cost

None.
