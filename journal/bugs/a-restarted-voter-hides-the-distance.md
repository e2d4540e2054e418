# A near voter that restarted stopped shards whose other voters were far away

**Mended.** With South 600 ms from both other sites, a restart of the witness could stop North's shards for good, with every node up. Nothing was lost.

## How it showed
A tester of distant regions found it with real nodes. An owner was elected, its lease ran out half a second later, and so on, at an epoch a second. The witness was never vouched for. Had it stayed dead, bets would have waited for under 2 s.

The stall was old. But once [`status` showed every copy over such a path](a-distant-region-is-no-copy.md), `node restart` caused it.

## Cause
A campaign and a lapsed lease both allow for the round trip to a majority (`distance`, in `core/shard/group.go`). That counted every voter that was in touch.
A restarted one is in touch, but gives neither vote nor promise. So the owner stepped down just before South's first promise came.

## Fix
They allow for the round trip to a majority that is vouched for, if there is one. No rule of voting has changed.

## Test
`TestANearWitnessRestartsWhileTheOtherRegionIsFarAway`. In the tester's case the longest wait fell from over 30 s to 1.3 s, and no shard changed its epoch.

## Cost
An election that needs far voters gives the better candidates a longer head start. In the simulator some failovers took up to 0.7 s longer, and others seconds less.
