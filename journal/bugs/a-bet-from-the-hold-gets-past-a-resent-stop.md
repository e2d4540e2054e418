# A bet from the hold got past a freeze or an exclusion that was resent

**Mended.** The whole balance could leave a frozen account. Suspensions and closes were never passed, since the market judges those itself.

## How it showed
A customer whose freeze had been lost sent a bet while `books resend` ran, and the node that took it paused. The command put the freeze back and ended the hold. The retry was accepted.

## Cause
Only a bet's debit looks at its account's status, and only its market looks at the hold. A debit from before the freeze had 3 s in which to reach a market that was no longer on hold.

## Fix
After the last stop, the command checks the books again before it ends the hold. They balance only once every debit that was open has been refunded.

Two rules for the ledger were weighed, and not built. To leave debits undecided during the hold would let their retries in at old odds. To reject them needs a verdict that protocol 13 does not have.

## Test
`TestABetFromTheHoldGetsPastNoStopThatIsResent`.

## Cost
The hold lasts up to 3 s longer. A program that calls `ResumeFunds` itself must first wait until the accounts that it stopped have nothing held.
