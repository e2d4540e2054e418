# `books resend` had more accepted requests rejected for good

**Mended.** The command failed, but had used up the line's key, so a retry of an accepted stop was rejected. No release had this.

## How it showed
An independent test of restores listed the close of a market whose creation was lost, and an exclusion of an account that had been frozen before the upgrade. A payout to an account whose deposit was lost is the same.

## Cause
Nothing read the market or the payee first. The check for a freeze went by the list of restrictions, which lacks one from before protocol 13.

## Fix
Each is read before its lines are sent. A freeze is told by the account's status, or by its statement if it has a debt.

## Test
`TestResendKeepsTheKeysOfLinesWhoseMarketOrAccountWasLost` and `TestStopsFromTheLastReleaseOutlastLaterOnes`.

## Cost
One read for each market and each payee. A freeze that begins between the check and the exclusion still has that rejected, and the command says so.
