# The export's `statement` view gave a funded account a wrong balance

**Mended.** The tables were right.

## How it showed
A customer deposited 20,000, staked 100 and had 40 released. The view said -60, where the account held 19,940.

## Cause
The view is older than funded accounts, and summed only the markets' records. Those have no deposits or withdrawals.

## Fix
A funded account's rows now come from `entries`, with the balance that each entry states. The next export replaces the view in an existing schema, with the same columns, so views and grants that rest on it stay.

The other views were checked against the same story, and needed no change. `trial_balance` is about markets, whose records are the same for both kinds of account. The rest already read `entries`.

## Test
`TestAnExistingExportGainsTheTrueStatementsOfFundedAccounts` and `TestADebtIsANegativeBalance`.

## Cost
In a funded account's row, `position` is the entry's, and no longer the market's. An export with a filter has that statement only if the account's name passes the filter.
