# `books resend` succeeded without a listed suspension

**Mended.** Bets got in once the market's other suspension had ended.

## How it showed
An independent test of restores lost the second of a market's two suspensions. Its trader repeated it with its version, which was rejected. The operator's file listed it, and the command said that the ledger had it.

## Cause
A line whose key had other terms was excused if the market was suspended at all. For the same reason, a suspension that had survived and been reopened failed a true file.

## Fix
The key's own record decides, as it did for accounts.

## Test
`TestResendJudgesASuspensionByItsOwnRecord`.

## Cost
One more call for such a line.
