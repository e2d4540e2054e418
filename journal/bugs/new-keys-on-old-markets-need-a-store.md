# A new key on an old market needs a store

**Open.** No answer is wrong. While neither store answers, a new bet is undecided if its market closed in an evicted volume, or is capped and its account last bet there in one.

## How it showed
It follows from the design of [the thin index](../thin-index.md).

## Cause
Only the volumes have a closed market's keys, so only they can show that a key is new. And an account's total is stated by its last record, and nowhere else.

## Fix
None is built.

| Idea | What stands in its way |
| --- | --- |
| Reject any bet on a closed market without looking | It may be the retry of an accepted bet, so that would be a wrong answer |
| Keep a filter of each closed market's keys, and its row | At ten bits a key, one new key in a hundred would still need a store. With the rows, the index would grow by about 7 bytes a bet, and not 1.4 |
| Keep the totals of live markets in the index | Checkpoints did until protocol 12. A follower would have to save a row for each account that bets, and old runs would still lack them |

## Test
`TestANewKeyOnAnOldClosedMarketNeedsNoStore` and `TestABetOnAnOldCappedMarketNeedsNoStore`, which are expected to fail.

## Cost
None.
