# Detours by way of a thin witness crowd out its own copy

**Open.** Some bets are refused as overloaded, and may be sent again. Nothing is lost.

## How it showed
The script `detour-by-a-thin-witness` passes with its own seed. With 2 of the first 64 seeds, 31 and 53 of its 1,000 bets were refused: "most voters are more than 2s behind".
Since `843c9f93`, seed 15 has only 122 accepted. That is not traced.

## Cause
The regions are cut apart, and the witness's links carry 22 kB/s. Each node tries the way round by the witness, finds it late, leaves it, and tries it again after a rest.
Each path rests by itself, so one or another is nearly always in use: with seed 14 the detour was taken 32 times in 22 s.
From the ninth second to the eleventh, 142 entries reached South that way. The witness's own fell from 50 a second to 30 by the twelfth, which is when bets were refused.
That the one caused the other is read from that trace, and was not tested.

## Fix
None yet. We built three, and played each with 96 seeds, of which 10 refuse bets without any.

| Attempt | Seeds that refuse bets |
| --- | ---: |
| A relay rests for up to 16 s even if the peer has no other path | 10 |
| Its probation lasts for 1.5 s in place of 0.6 | 7 |
| All of a node's paths leave a relay as soon as one finds it overloaded | 3 |

None is a cure, so none was kept. The last is the one to go on from: the other nodes of both regions still try the relay in their own time, and would have to share the rest too.

## Test
`TestADetourByAThinWitnessCostsNoBetInAnySeed` is expected to fail.

## Cost
None.
