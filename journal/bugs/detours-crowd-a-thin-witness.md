# Detours by way of a thin witness crowd out its own copy

**Mended.** Some bets were refused as overloaded, and could be sent again. Nothing was lost.

## How it showed
The script `detour-by-a-thin-witness` passes with its own seed. With 2 of the first 64 seeds, 31 and 53 of its 1,000 bets were refused: "most voters are more than 2s behind".
After `843c9f93`, seed 15 had only 122 accepted.

## Cause
The regions are cut apart, and the witness's links carry 22 kB/s. Each node tries the way round by the witness, finds it late, leaves it, and tries it again after a rest.
Each path rests by itself, so one or another is nearly always in use: with seed 14 the detour was taken 32 times in 22 s.
From the ninth second to the eleventh, 142 entries reached South that way. The witness's own fell from 50 a second to 30 by the twelfth, which is when bets were refused.
That the one caused the other is read from that trace, and was not tested.

The worst seeds had a second cause. The queue made North step aside, since South's links looked loaded and well. But South's only load was the acknowledgements that it sent into the cut link.
Its way to the witness was as thin, and every bet then had to be relayed.

## Fix
Relayed bets and entries are dropped while the witness's link is late. Frames that go into a cut link count as no load.

| Attempt | Seeds that refuse bets |
| --- | ---: |
| None | 10 of 96, and later 7 of 48 |
| A relay rests for up to 16 s even if the peer has no other path | 10 of 96 |
| Its probation lasts for 1.5 s in place of 0.6 | 7 of 96 |
| All of a node's paths leave a relay as soon as one finds it overloaded | 3 of 96 |
| Half as many renewals go by way of the witness | 6 of 48 |
| Relayed data gives way to a queue of 50 ms | 4 of 48 |
| It gives way to one of 100 ms | 1 of 48. North had stepped aside |
| So do relayed heartbeats | 1 of 48, the same one |
| **Data gives way to 100 ms, and a cut link is not loaded** | 0 of 160, and with other timings 0 of 300 |

At first a frame that gave way left no trace. Its path then looked well, and `1+1+1/uplink-thin@witness-1/one-way-cut@north:south` stalled in 8 of 12 seeds. Its stamp is now kept.

## Test
`TestADetourByAThinWitnessCostsNoBetInAnySeed`, with 256 seeds.

## Cost
While the witness's link is late, the other region falls behind, and its forwarded bets are sent again after 500 ms.
