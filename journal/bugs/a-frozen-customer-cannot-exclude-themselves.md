# A frozen customer could not exclude themselves

**Mended.** The exclusion was rejected, while their deposits went on. The only way to make it ended the freeze.

## How it showed

An independent test of the back office found it, and that the command which the rejection advised dropped the exclusion's `--until`.

## Cause

An account's status was that of its newest stop, and an excluded account may withdraw. So an exclusion had either to replace a freeze, or to be kept out.

## Fix

An exclusion joins the stops behind any freezes, and the strictest gives the status. The rejection and the replacement are both gone, so a reopen is the only thing that ends a stop.
The current version still names the newest stop. At first it named the last in the list, and an independent test ended another desk's older freeze with it.
A replica of protocol 14 would let such an entry end the freeze. So until 15 is in force the request is undecided. An old entry that replaced a freeze says so, and replays as it did.

## Test

`TestAFrozenCustomerIsExcludedAndStaysFrozen`, the stories of `TestAnExclusionOrAFreezeStaysUntilThatVeryOneIsEnded`, and `TestBatchFormat7IsFixed` for the old entry.

## Cost

A program that turned a freeze into an exclusion, by naming the version, must now reopen the freeze too. An exclusion's entry says `EXCLUDED` even if the account stays frozen.
