# After a loss, money that had been handed over could be spent again

**Mended.** A salvage or a restore can lose answered withdrawals, self-exclusions and freezes. Once the halt was ended, the same money could be withdrawn again and an excluded customer could bet, while `books check` passed.

## How it showed
An independent test of funds lost one shard's tail, ended the halt, and withdrew 5,000 twice. The manual had five steps against that, and a test of the aftermath showed two faults in them.
They ended the halt before lost closes were sent again, so a market that had been paid out took a bet. And they skipped an account that was in debt, which then staked money that had been handed over.
Our own check of the steps slipped on them too: it took an `unavailable` for a withdrawal that had survived.

## Cause
Those requests have no second half, so nothing in the ledger shows that they are missing. One switch, the halt, held back both the payouts that a lost withdrawal needed and the bets that could take its money.

## Fix
The entry that ends a shard's reconciling also puts its funds on hold. It then rejects funded bets, and decides no withdrawal but one from `ResendWithdrawal`, until `ResumeFunds`. `homeward books resend` sends the operator's file in a fixed order, and makes that call last.
It replaces the five steps. [The options](../reconciling.md#the-hold-on-funds).

An independent test of the command found four faults in its first form. It paid a plain account again under a name that a spreadsheet had changed. It ended the halt of a loss that `2920495c` had reconciled, where there is no hold: it now refuses such a file if that has a withdrawal or a freeze.
And a release of all that was left could overtake a partial one, and a frozen account could reject a lost exclusion. Parts now go first, and the account is read before its exclusion is sent.

The same test then cut a file inside its last amount. The command sent a withdrawal of 50 for 5,000, ended the hold, and exited 0. It now refuses a file with no last line end, even a whole one.
A file that is cut exactly between two lines still cannot be told from a shorter one.

## Test
`TestAfterALossOnlyAResentWithdrawalTakesMoneyUntilFundsAreResumed`, `TestOneCommandPutsBackWhatASalvageLost`, the simulator's *a salvage puts funds on hold*, and the scenarios `funds-resent-after-a-salvage` and `funds-resent-after-a-restore`.
The command's own faults have `TestResendKeepsAHaltThatAloneGuardsLostWithdrawalsAndFreezes`, `TestResendReleasesAllThatIsLeftOnlyAfterEveryPart`, `TestResendPutsAnExclusionBehindAFreeze` and `TestAFileThatIsCutInsideALineIsRefused`.

## Cost
After every salvage or restore, funds wait for the operator, even if nothing was lost. A bet tests one more flag. It needs protocol 13, so a cluster that is salvaged half-way through its upgrade reconciles only once that has finished.
