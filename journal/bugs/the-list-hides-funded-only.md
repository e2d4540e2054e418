# `market list` left out that a market was for funded accounts only

**Mended.** The JSON had the rule, and the table did not.

## How it showed

An independent test of the back office found it. It compared the list with `market read`.

## Cause

The list copied the rules field by field, and missed one.

## Fix

It copies that one too.

## Test

`TestTheListShowsThatAMarketIsForFundedAccounts`.

## Cost

None.
