# Beside slow disks at the witness, a restarted owner keeps keys in doubt for up to 13 s

**Mended.** It was what remained of [a longer wait](slow-disks-prolong-the-doubt.md). The shard took bets meanwhile, and nothing was lost. The fix was checked in the simulator alone.

## How it showed
The outside check found it with real nodes, in the scenario `slow-witnesses-and-a-restart`: syncs of 600 ms at the witnesses, North dead, and south-1 restarted. It failed 8 runs of 22.

## Cause
The restarted node gets its shard back while it still presumes its paths to the witnesses narrow. It holds new records back until they have caught up, and resolves take turns with bets, as they should on a thin link.

## Fix
[Credits](../credits.md) replaced the rule for load. We then traced the test's refusals: every resolve that was refused twice had met that rule's window, which the failover had shut.
The owner still refuses 340 of 6,000 once, and takes them when they come again. Of eight variants, with syncs of 600 to 1,100 ms, four failed before and none does now.

We had built another fix, and undone it. Beside such disks an owner took resolves whatever its backlog, and the scenario passed 24 runs of 24.
A tester then made the link to the slow witness thin as well. The throttle keeps a queue off such a link, so it passed for wide, and resolves kept every suspension out for as long as they came. That is worse.
Two narrower conditions ended that stall, but suspensions still took 21 s, against 12.

## Test
`TestARestartedOwnerTakesResolvesBesideSlowDisks`.

## Cost
None.
