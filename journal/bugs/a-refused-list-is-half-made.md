# A refused file of deposits, or list of markets, was half made

**Mended.** The command failed as if it had done nothing, after thousands of deposits or markets.

## How it showed

An independent test of the back office found it. One line's key had been paid another amount, and 5,999 other deposits were made. A bad id after the 10,000th left 10,000 markets open.
Beside those, a deposit to a misspelt name was not counted as opening it if a rejected withdrawal had used the name, and `SendAll` dropped one request when it stopped early.

## Cause

Only keys that were numbers were looked up beforehand, and a node checks only its own batch of markets. An account counted as opened only at its first entry.

## Fix

Every key of an account that exists is looked up first, and must be free or hold that very deposit. The same reads say which accounts are opened. `market create` checks every id first.
The Go SDK has no copy of those rules, so its `CreateMarkets` [has a node check each batch](more-writes-hide-their-doubt.md). `SendAll` looks whether to stop before it takes a request.

## Test

`TestACashiersDay`, `TestALongListWithABadIdCreatesNoMarket`, `TestACallThatDidPartOfItsWorkIsInDoubt` and `TestEveryRequestThatSendAllTakesHasAResult`.

## Cost

One lookup for each deposit to an account that exists.
