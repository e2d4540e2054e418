# A link that was cut for every other beat was left late

**Mended.** With a sound path by way of the witness, a shard could take no bets for up to 14.6 s. No bet was lost.

## How it showed
[The fix for quick flaps](a-link-that-flaps-quickly.md) left stalls of up to 7.9 s in 40 draws, so we played more, and for longer. In 2+2+1 north-2's disk is stalled, and the link between the regions is cut for 50 ms in every 100.
Of 200 draws, 97 stalled for over 5 s, and three for 10 s or more.

## Cause
Such a link loses every other probe. A peer on a narrow path sends only every other one, so that pattern never counted as loss, whatever the peer's path was like.

## Fix
It is excused only if the peer may be doing that (`core/peers/loss.go`: `mayBeSparing`). It is not if it calls the link quick, or if its heartbeats come on every beat, as they do once it has gone round the link itself.
With the first rule alone, one draw still stalled for 12.3 s. A link that is late or lately congested is always excused: without that, the verdict changed in eighteen slow cells of the matrix.
Now the longest stall of the same 200 is 4.1 s.

## Test
`TestBetsGoRoundALinkThatFlapsInStepWithTheBeat`, in `internal/lab/sim`. `TestEveryOtherProbeIsLostUnlessThePeerMayHaveSentNoMore`, in `internal/core/peers`.

## Cost
Nothing on the wire or on disk. Seeds with a flap or heavy loss may play differently.
A cycle of exactly 50 ms can still spare the probes, and is then found late or not at all. In 120 draws of that, bets stalled for up to 7.2 s.
