# A thin witness dropped the heartbeats that would have spared it

**Mended.** With North cut from South one way, and the witness's uplink thin, South's shard could decide no bet for up to 19 s, although its log still reached North.

## How it showed
`1+1+1/one-way-cut@north:south/uplink-thin@witness-1` stalled for 10.1 s in the seed that CI plays, from `bb85457` on. That commit only changed the timing.
The cell missed its 10 s in 11 seeds of 40, and at `f39fe68` in 18.

## Cause
North's heartbeats and reports could reach South only by way of the witness. [Those give way](../one-view.md) whenever one of the witness's links is late, and a link is late if bets queue on it.
So South heard nothing of North, and its shard depended on the witness's copy alone. That kept the queue full, and the link late.

Each bet then took 0.8 s. North had already answered the first eleven, so no client saw another decided until the witness had caught up with those.

## Fix
Relayed heartbeats give way only if the link's probes are late too. They have a connection of their own, and do not wait behind bets.

## Test
`TestAThinWitnessStillPassesHeartbeatsRoundAOneWayCut`. In 16 seeds the longest stall is now 4.0 s. In the first, South's shard gives 810 answers while the faults last, where it gave 37.

## Cost
On a witness's link that is too thin for its bets, relayed heartbeats and renewals now take a share of it.
