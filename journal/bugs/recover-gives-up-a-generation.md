# `recover --give-up` let money be withdrawn twice

**Mended.** The flag was never released.

## How it showed
An independent test of recoveries lost the disks of a salvaged generation that had paid a withdrawal and closed a market. It recovered the earlier disks. At once they paid the same money again, and took a bet on that market.

## Cause
The flag only skipped that generation's receipts. A recovery sets no halt and no hold, so it left no time for `books resend`. The salvage that does set them called itself needless, since it judged that without the stores.

## Fix
The flag is gone, and the refusal names `salvage --give-up`. A salvage no longer advises `recover` if a store or a backup that it read has a receipt beyond the disks. A halt for `recover` would have been a second salvage.

## Test
`TestOnlyASalvageGoesOnPastALaterGeneration`.

## Cost
To go back to an earlier generation takes a halt and new tokens.
