# The current version ended another token's freeze, and then another's exclusion

**Mended.** No release had it. It came with [exclusions that stand behind a freeze](a-frozen-customer-cannot-exclude-themselves.md).

## How it showed
One independent test of that change had a desk end its exclusion by the account's current version, which ended another desk's older freeze. After the first fix, another test had a desk end its freeze so, which ended the customer's self-exclusion.

## Cause
The current version names the newest stop, unless it could as well mean another token's. That compared only stops of one status, since the newest used to be the one that gives the account its status.

## Fix
If the newest stop is an exclusion behind another token's freeze, the current version names neither. Each has a version of its own.

## Test
The stories `not another's freeze` and `nor another's exclusion` in `TestAnExclusionOrAFreezeStaysUntilThatVeryOneIsEnded`. The ledger's model has the same rule, so it could not have found this.

## Cost
Such a reopen is rejected, and must name its stop.
