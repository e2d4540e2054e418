# Sixteen bets that needed a store stopped all funded bets between two shards

**Mended.** It lasted until a store answered, and `status` said that the shards took bets.

## How it showed
An independent check of the promises took both stores away, and sent funded bets on a market that had closed in an evicted volume. A replica that had the market in memory let them be debited. The owner could not decide them. After that, 30 of 30 funded bets on a new market were undecided.

## Cause
An account's shard debits nothing more for a shard that has left 16 transfers unanswered. It counted "cannot read the archive" as silence.

## Fix
Such a refusal counts only against its own market or account.

## Test
`TestAMarketThatNeedsAStoreHoldsUpNoOtherMarketsFundedBets`.

## Cost
Two look-ups in a map that is nearly always empty, for each debit. The stuck stakes stay held until a store answers, and `books check` names them.
