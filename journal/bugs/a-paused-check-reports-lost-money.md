# A `books check` that was paused reported lost money

**Mended.** If the command was held up for 15 s, it could say that money "has not arrived" in a healthy cluster. The manual's advice for that is to halt all betting.

## How it showed
An independent test of funds stopped four checks with `SIGSTOP` while one bet was open, and let them go on 16 s later.

## Cause
The first pass over the feed that began after the deadline was the last. But a receipt counts only once a later pass has shown no sending for it, so one that was first read in the last pass never counted.

## Fix
Two passes begin after the deadline. The wait for reconciling had a like fault, and now judges an answer by when it was asked for.

## Test
`TestACheckThatIsPausedCountsWhatArrivedMeanwhile`.

## Cost
A check that fails takes one pass longer.
