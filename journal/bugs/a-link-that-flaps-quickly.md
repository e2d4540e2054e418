# A link that flapped quickly was never left

**Mended.** With a sound path by way of the witness, a shard took no bets for over 10 s. No bet was lost.

## How it showed
`homeward sim --seed 31000043` broke "bets resume under a lasting failure". In 2+2+1, north-2's disk was stalled, so every majority
needed South. The link between the regions was cut for 32 ms in every 65.

## Cause
A link was left only if it was late. No cut here lasted long enough for that, since the next probe got through. Yet nearly half of
the frames were lost, and South never caught up. When the link did seem late for a moment, the path went to a neighbour, whose link
was as bad, and soon came back.

## Fix
`core/peers/loss.go`. Probes leave a beat apart and say when they were sent, so the receiver can count those that never came.
A link to another site is **lossy** while it has lost 12 in 3 s, which is one in five. Its frames then go by way of the third site,
if a well node there has fit links, and the direct link passes no trial. Nothing else reads the verdict.

A probe does not count as lost if it was only overtaken, if either end is starved, if the peer may be sending only every other
one, or if the gap is long enough to make the link late.

## Test
`TestBetsGoRoundALinkThatFlapsQuickly` plays eight periods from 21 to 85 ms. Without the fix, seven of them still stall for 1.3 to 7 s
once the link has flapped for 5 s. `TestOnlyHeavyLossMakesALinkLossy` has the cases that must not count.

## Cost
Nothing on the wire or on disk. The witness's links carry the regions' frames for as long as the loss lasts, as they do during a cut.
Of the first 150 seeds five play differently, each with a flap or with a quarter or more of its frames lost.
In the slow class of [the matrix](../matrix.md), three cells of 434 show other figures, each with a flap in it, and no miss comes or goes.

The verdict takes time: in 20 draws of the flap above, bets stalled for up to 3.3 s. A flap that keeps step with the beat can spare
the probes, or look like a peer that sends every other one, and is then found late or not at all. In 40 draws with a cycle of
exactly 50 or 100 ms, the longest stall was 7.9 s. More draws passed the 10 s, and [that is mended since](a-link-that-flaps-with-the-beat.md).
