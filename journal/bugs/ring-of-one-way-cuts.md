# A ring of one-way cuts stopped every shard

**Mended.** If each of the three links between the sites was cut one way, all in the same sense, no bet was taken until one of them was mended.

## How it showed
In the simulator, North could not send to South, South to the witness, nor the witness to North. Every site could still reach each other one, directly or by way of the third,
so [the matrix](../matrix.md) would count that as a safe majority. It plays only pairs of faults. No shard had an owner for the 30 s that were played, in any of the three layouts.

## Cause
A link is judged by its round trip, and a relay was taken only if both of its links were good. Here no link between sites has a round trip, and news of a relay could come only by way of another.

## Fix
A node that hears a peer, and finds that the peer has not heard it for a second, tries a node in the third site that the peer says it hears (`peers/path.go`: `hearsayRelay`).
It keeps that path while the peer confirms what it is sent. The witness passes heartbeats on over a link that has no round trip, and such a path is timed by those confirmations.

Any cut looks like that for one round trip as it heals, and at first a region that came back was then reached by way of the witness for up to 9 s. So the peer must have been heard for 300 ms.

## Test
`TestBetsGoOnThroughARingOfOneWayCuts`, in each layout and in both senses. No shard stalls for more than 1.3 s, and p99 is then 76 to 128 ms. `TestNoRelayIsTakenOnHearsayAsACutHeals`.

## Cost
A relay that is tried in vain is sent that peer's frames for 2 s, and less often each time. No message changes, but the ring is gone round only once all three sites run this release.
