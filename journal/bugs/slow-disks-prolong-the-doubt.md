# With slow disks at the witness, one restart kept keys in doubt for 16 s

**Mended.** Handovers and resolves now allow for a majority that needs a slow disk. The same faults [could still take 13 s](resolves-take-turns-beside-slow-disks.md).

## How it showed
A tester of the core found it, on real processes. In 2+2+3 the witnesses took 600 ms a sync, North died, and south-1 was restarted, under 4,000 bets a second.
Keys stayed in doubt for 12 to 16 s. Nothing was lost.

## Cause
There were three, and the plan went on failing until all were mended.
- **The handover home failed.** A campaign allows for the syncs of the voters that have reported. An heir stands at once, and has no reports. So it gave up after 300 ms, and the old owner stood again.
- **Each failover shut the window for load,** down to a few dozen calls. It opens a little with each round of answers, which took over a second. Resolves were refused meanwhile.
- **The restarted node presumed its paths to the witnesses narrow.** Their throttles [started slowly](a-slow-start-on-a-slow-disk.md), and the owner refused resolves until they had caught up.

## Fix
Each part acts only where a write takes over 350 ms (`slowSync`).
A campaign allows for the syncs of the quickest majority that is in touch, by the nodes' heartbeats (`group.slowSyncOfMajority`). No rule on who may vote or win has changed.
If every majority needs a slow disk, and no path is congested, a replica that holds fewer than 8,192 calls takes a resolve that its window would refuse. The throttle opens faster.

## Test
`TestAnHeirWaitsForTheVotesOfSlowDisks`, `TestASlowDiskTakesTheResolvesOfAFailover`, and the scenario `slow-witnesses-and-a-restart`.

## Cost
Among such disks an heir asks for a longer promise, as any other candidate does. If it dies during its campaign, the next waits for up to 2 s.
A flood of resolves there gets up to 8,192 places at each replica, whoever sent them.
