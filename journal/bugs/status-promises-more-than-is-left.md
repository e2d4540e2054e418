# `status` gave the witness three times as long as it had, and said that plain bets went on

**Mended.** Both told an operator in an outage that things were better than they were.

## How it showed
An independent test lost a region in a quiet time, and then began a load: `status` gave the witness 905 s where 293 were left. Another put funds on hold, and `status` said that plain bets went on while all were rejected.

## Cause
The witness's rate was the average since its log had begun to grow. The sentence on plain bets was older than the rule that a first deposit ends them. That on disputed clocks was likewise older than accounts' limits.

## Fix
A witness goes by its last minute. Nothing is said of plain bets, and a disputed clock names the bets of limited accounts too.

## Test
`TestAQuietTimeNeedNotHideAPeak` and `TestNothingIsSaidOfPlainBetsWhileFundedOnesAreStopped`.

## Cost
In a lull, the witness's estimate is as hopeful as the lull.
