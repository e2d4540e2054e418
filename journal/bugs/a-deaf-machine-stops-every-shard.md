# A short start of a second machine in an outage stopped every shard

**Mended.** No answer was wrong. It came with [the order of boots](../an-order-of-boots.md): `2920495c` goes on taking bets.

## How it showed
An independent test of replacements killed North in 1+1+1. It then ran a second machine named south-1 for 4 s, which could only dial out. No bet was decided from 6 to 31 s after that was turned off.
Either its disk was empty, or the sound south-1 was paused for 0.6 s meanwhile.

## Cause
[An earlier fix](a-stray-start-stops-every-shard.md) ignored such a boot only if its disk looked like a replaced one, and the sound boot was in touch.
Otherwise one heartbeat made the extra boot the newest for good. The sound node started again, and no majority was left to vouch for it.

## Fix
A boot sends only probes until some packet has reached it. To its peers that is mere silence, so they need no rule of their own, and the guess from disks is gone.
Its first frame may then have no heartbeat, so peers now greet a new boot on any frame. Without that, a witness was vouched for before it had heard that its disk was old, in 10 of 25 timings.
The same race had been there before, whenever its peers were slow to reach it.
On real processes, a spare ran for 4 s while North was dead. `f1015449` then decided no bet, and with the fix bets went on.

## Test
`TestNoDeafMachineStopsAShardInAnOutage`, and the simulator's referee.

## Cost
A node that restarts is heard up to one beat later, which is 50 ms. One that has heard nobody since it started looks dead, where it looked cut off.
A second machine that its peers can reach still takes the node's place, as a replacement must. That counts as a restart of the node.
