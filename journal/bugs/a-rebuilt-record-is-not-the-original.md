# A rebuilt record has another position and time than the one that was answered

**A limit.** No fix can exist. The outcome, the terms and the money are the same.

## How it showed
An independent check of the promises compared each retry after a salvage with its first answer.

## Cause
Only the market's log had the position, the epoch, the time and the order of a bet's releases, and that part of it is lost. [Reconciling](../reconciling.md) makes the record again from the account's entry.

## Fix
These fell on paper.

| Option | Why not |
| --- | --- |
| Rebuild in the first order | The test has a plain bet before the funded one. Nothing that is left shows it, so even the one rebuilt bet gets position 3 for 4 |
| Copy the position and the time into the account's settlement or credit | Position 3 must then stay empty, or get an invented record, and positions have no gaps. The new generation's own records would have to wait until every shard had said which positions it remembers. Every funded bet would pay for the bytes |
| Judge a rebuilt bet by the market's limits and suspensions | The amendment or the reopen that let it in may be lost too. That would change the outcome, which matters more |
| Refund in place of rebuilding | The same |

## Test
`TestARebuiltBetHasThePositionThatItWasAnsweredWith`, which is expected to fail.

## Cost
A program must not take a position from before a loss for a record's name. `rebuilt` tells it which records are new.
