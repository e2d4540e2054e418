# A witness gave way to a learner, again and again

**Mended.** A witness that led in order to pass its log on stepped down once any full replica had that log, even one that could not stand. It was then elected again, for as long as the one voter that could had yet to catch up.

## How it showed
In the simulator, once a long catch-up [started slowly](pairs-miss-the-limits.md). North's disk was lost during a swap in 1+1+1. The learner had the witness's log at once, and the voter in South lacked 200 entries.
The witness led 35 epochs of 300 ms each, and the shard had no owner for over 20 s. A voter behind a thin link would have done the same to earlier builds.

## Cause
`handOverLog` asked for a replica in a region that had the log, and not for a voter.

## Fix
It asks for a voter.

## Test
`TestASwapOntoASilentNewcomerLeavesEveryBetInTwoSites`, in which twelve of the moments in 1+1+1 fail without it.

## Cost
None.
