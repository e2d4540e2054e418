# An overload on starved cores is shed too late

**Open.** When nodes that share a core are offered several times what they can take, bets wait for 4 to 28 s. The earlier rule for load told them within a second.

## How it showed
`homeward drill overload --scale 0.5 --shards 4 --cores 1 --duration 20s`, on a busy machine. These are the longest waits, in seconds:

| The rule for load | Runs |
| --- | --- |
| The present one | 18.5, 4.1, 14.1 |
| The same, before it waited for answers to slow down | 28.2, 6.6 |
| The present one, with a budget that ignores the path | 1.2, 13.3 |
| The earlier one, in the present program | 1.0, 1.3 |
| The earlier program | 1.3, 1.1 |

No answer was wrong. On a quiet machine it was 3.8 to 6.3 s, [against 0.5 to 0.9](../what-the-fixes-cost.md).

## Cause
It came with [the rule that follows the path](slow-answers-shut-the-window.md). A trace of the SDK's windows showed two things.

- A drain's probes met a stall, or the queue of other windows, and that was taken for the path. The budget is five times the path, so the slower the core was, the more it was given.
- With a larger budget, a window stopped refusing. It then took the shard's silence for a failover, and let in all of the surge.

## Fix
One was built, and undone. `01f632f` believed a longer path only when two drains agreed or the load was steady, and kept to a raised budget in a silence. On a quiet machine the
longest wait fell to 1.2 to 2.0 s. But it learnt a true path too slowly: `TestNoKeyStaysInDoubtWithARegionDeadAndASlowDiskAtTheWitness` left keys in doubt for over 10 s
in 2 runs of 11, against none of 10 without it. That takes only a light load, so it is the worse bug. The part about silence was not the cause, since the test failed without that too.

The earlier rule is no way out either. It refused 97% of a light load for as long as a path was long, which is worse.

## Test
The drill above. It judges speed and fails only in some runs, so CI does not run it.
`TestAnOverloadOnOneCoreIsRefusedInTime` runs that drill if `HOMEWARD_PEAK` is set. It has no mark, because it fails only in some runs.

## Cost
None.
