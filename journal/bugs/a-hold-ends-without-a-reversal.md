# The hold ended although a market had paid both sides of a resettling

**Mended.** Both winners could then withdraw, and `books check` blamed lost stakes.

## How it showed
An independent test of salvages lost a `market resettle` from the market's shard. The right winner's payout was rebuilt beside the wrong one. The file listed both payouts and no reversal, since an operator's own records seldom have those.

## Cause
A rebuilt payout may overdraw its escrow, because its stakes may be lost. Nothing asked whether they could have been.

## Fix
A market whose close survived has all its bets. The owner marks each record that overdraws such a market, and every replica keeps the market's name until its escrow owes no more than it did before.
`ResumeFunds` asks every shard for such a name before it ends the hold on any. The mark is in the record because a replica may know nothing of a market that has left memory.

## Test
`TestTheHoldStaysWhileAMarketWithAllItsBetsLacksAReversal`. The seeded `TestATrueFileAlwaysGoesThroughAndLeavesEveryBalanceAsItWas` requires that no true file leaves such a market.

## Cost
One more round of calls when the hold ends. A payout that is rebuilt while protocol 14 is in force has no mark, and the command then only names the overdraft.
