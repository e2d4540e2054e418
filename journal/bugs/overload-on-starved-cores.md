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

No answer was wrong. It has not been measured on a quiet machine.

## Cause
It came with [the rule that follows the path](slow-answers-shut-the-window.md), and is not traced further. The queue for a shared core is one that no window can drain, so it may pass for a path.
But that rule also begins to refuse later, and no longer cuts the budget in a surge.

## Fix
None yet. The earlier rule refused 97% of a light load for as long as a path was long, which is worse.

## Test
The drill above. It judges speed and fails only in some runs, so CI does not run it.
`TestAnOverloadOnOneCoreIsRefusedInTime` runs that drill if `HOMEWARD_PEAK` is set. It has no mark, because it fails only in some runs.

## Cost
None.
