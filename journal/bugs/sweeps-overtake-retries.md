# After a stall, sweeps overtook the bettors' retries and aborted their bets

**Mended.** Funded bets were aborted although their bettors were still sending them. No money was lost.

## How it showed
An independent review of changed fault tests found it. Since [a narrow path lets a crowd in by steps](a-narrow-path-is-flooded.md), the script
`funds-a-stopped-market-takes-no-more` had 1 of its 20 bets accepted, where it had had 18. We had changed the script to expect that, which was wrong. Every stake was refunded.

## Cause
After a stall of over 3 s, every open debit is due to be resolved. Those resolves are urgent, and took no turns with bets, so they got into the log while the retries were still being refused.

## Fix
An owner refuses sweeps within 2 s of its election, or of refusing a bet for a backlog. That alone would withhold refunds for as long as an overload lasted, so a run of sweeps gives way once, for 2 s at most.
The time begins when the owner could first have taken a sweep, or the stall would use it up. A sweep that gives way is not overdue, and holds up no new bets.

Over 40 dice the script now has all 20 bets accepted with 39, and 19 with the other. While the owner gave way for only 1 s after its election, one deal in 60 had 8.

## Test
The script, `TestRetriesOutrunTheSweepAfterAStall`, `TestASweepGivesWayToRetriesButNotToALastingOverload` and `TestSweepsThatGiveWayHoldUpNoNewBets`.

## Cost
After a stall or a change of owner, an abandoned bet's refund comes up to 2 s later. Each new owner counts that time afresh.
