# An overload on starved cores is shed too late

**Mended.** When nodes that shared a core were offered several times what they could take, bets waited for 4 to 28 s.

## How it showed
`homeward drill overload --scale 0.5 --shards 4 --cores 1 --duration 20s`, on a busy machine. These are the longest waits, in seconds:

| The rule for load | Runs |
| --- | --- |
| The one that follows the path | 18.5, 4.1, 14.1 |
| The same, before it waited for answers to slow down | 28.2, 6.6 |
| The same, with a budget that ignores the path | 1.2, 13.3 |
| The earlier one, in the same program | 1.0, 1.3 |
| The earlier program | 1.3, 1.1 |

No answer was wrong. On a quiet machine it was 3.8 to 6.3 s, and [is now 1.2 to 2.0](../what-the-fixes-cost.md).

## Cause
It came with [the rule that follows the path](slow-answers-shut-the-window.md). A trace of the SDK's windows showed two things.

- A drain's probes met a stall, or the queue of other windows, and that was believed. The path went from 98 to 258 to 472 ms, or straight to 1.5 s,
  and the budget is five times the path. So the slower the core was, the more it was given, until shards fell silent for seconds.
- With a larger budget, a window stopped refusing. It then took such a silence for a failover, and let in all of the surge.

Restoring the surge's cut of the budget did not help, and nor did refusing earlier. Ignoring a path of under half the budget did, but shut the window behind syncs of 80 to 100 ms.

## Fix
- A longer path is believed only if two drains in a row agree, or if the load has not risen and the drain did not shorten the wait.
- The rate from before a drain keeps a window from shrinking, and no longer lets it grow.
- A window whose budget is raised keeps to it while the shard is silent, if it has refused in the last 10 s. A budget can stay raised for ever.

In alternated runs on a busy machine, this was the p99.9 of the decided bets in each run's worst second:

| | Runs, in seconds |
| --- | --- |
| Before | 1.6, 6.5, 7.1, 11.6, 12.0, 12.3 |
| With the first two | 1.1, 1.5, 1.5, 2.2, 2.2, 3.4, 4.0, 4.5, 4.5, 5.0, 5.5, 7.8 |
| With all three | 1.8, 1.9, 2.0, 2.2, 2.4, 2.9 |

One more run with all three, beside the test suites, had 7.3 s.

## Test
`TestAStallInASurgeIsNotTakenForAPath`, `TestARaisedBudgetAlsoHoldsWhileTheShardIsSilent` and `TestAFailoverLongAfterAnOverloadIsWaitedOut`. `TestAnOverloadOnOneCoreIsRefusedInTime` runs the drill if `HOMEWARD_PEAK` is set.

## Cost
- In a surge a long path takes two drains to learn, which is about 2 s more of refusals. One that varies by over a quarter takes longer.
- While a budget is raised, and for 10 s after the last refusal, a failover holds only what fits it. The rest wait in the SDK, or are refused and sent again.
- Waits are still longer than with a budget that ignores the path, which had 1.0 to 1.6 s.
- A shard that falls silent before its window has refused anything is still taken to be failing over, as it always was. In a run without the fix, one was silent from the start, and bets waited for 18 s.
