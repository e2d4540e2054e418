# Some commands hid what they had done, or had left undone

**Mended.** A match took bets after `suspend --prefix north.cup. --prefix south.cup.` had exited 0.

## How it showed
An independent test held each command's exit status and advice against the ledger.

## Cause
| What happened | Why |
| --- | --- |
| The first of two prefixes or files was dropped | A flag kept its last value |
| `reopen --blanket` exited 0, and left a merged suspension | That can end only after a market's others, and nothing looked for it afterwards |
| A void that "recorded nothing" had closed its market | `ErrPaidOut` was never in doubt, although a payout can land just before the close |
| After a repeated `suspend --prefix`, the reopen that it printed opened nothing | Each run makes its own suspension, and the advice knew only of the last |

## Fix
Every command but `dev` refuses two values for a flag that holds one. A reopen fails if a suspension that it meant is left. Such a void is in doubt, with `ErrPaidOut` as its cause.
`suspend --prefix` names its suspension when in doubt. If the prefix has an earlier one, it says so, and first prints the reopen that ends them all.

We did not let a second run finish the first one's id, as a halt's can. If that suspension had been ended meanwhile, its old records would pass for success.

## Test
`TestAFlagWithTwoValuesIsRefused`, `TestAReopenThatMustLeaveAMergedSuspensionFails` and `TestAVoidThatClosesAMarketAndThenMeetsAPayoutIsInDoubt`.

## Cost
A script can no longer override a flag by repeating it.
