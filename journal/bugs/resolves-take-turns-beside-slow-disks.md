# Beside slow disks at the witness, a restarted owner keeps keys in doubt for up to 13 s

**Open.** It is what remains of [a longer wait](slow-disks-prolong-the-doubt.md). The shard takes bets meanwhile, and nothing is lost.

## How it showed
The outside check found it with real nodes, in the scenario `slow-witnesses-and-a-restart`: syncs of 600 ms at the witnesses, North dead, and south-1 restarted. It failed 8 runs of 22.

## Cause
The restarted node gets its shard back while it still presumes its paths to the witnesses narrow. It holds new records back until they have caught up, and resolves take turns with bets, as they should on a thin link.

## Fix
We built one, and undid it. Beside such disks an owner took resolves whatever its backlog, and the scenario passed 24 runs of 24.
A tester then made the link to the slow witness thin as well. The throttle keeps a queue off such a link, so it passed for wide, and resolves kept every suspension out for as long as they came. That is worse.
Two narrower conditions ended that stall, but suspensions still took 21 s, against 12.

## Test
`TestARestartedOwnerTakesResolvesBesideSlowDisks`, which is expected to fail.

## Cost
None.
