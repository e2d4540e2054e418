# A region that relays for the witness catches up by one append a second

**Mended.** Bets went on, with the witness standing in, for 15 s longer than they needed to.

## How it showed
In seed 63400000748 at `30924dc5`, South had got 4 of 211 entries 8 s after the last fault, over a link that was wide and idle.

## Cause
It is the rule of [the owner that withheld entries](a-shard-has-not-settled-after-its-faults.md): a laggard gets no backlog while its narrow path carries a needed voter's frames.
A path also counted as narrow for 1.2 s after each throttled append, once any had queued. So each append held the next one back.

## Fix
That rule now goes by the view's verdict alone, which ends 5 s after the last queue. The throttle still sizes the appends.
To ask instead whether the last append had been prompt was built too. It passed the same tests, and needed more state.

## Test
`TestALaggardThatRelaysIsCaughtUpOnceItsPathIsClear`.

## Cost
None that the matrix shows. Of its 192 cells with a thin link and a cut in 1+1+1 and 2+2+1, three had misses that were not listed, and those had the same figures without this change.
