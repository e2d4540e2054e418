# The rules for relays kept bets waiting beside a sound majority

**Mended.** Two of [the rules for thin links](thin-link-stops-every-shard.md) delayed bets where a quick majority was left, and an older one could make a well node count as slow for ever. No bet was lost.

## How it showed
- In 2+2+3, with North cut from the witness and north-1 behind a thin uplink, p99 was 4 to 12 s, in three cells of [the matrix](../matrix.md).
- In the simulator, South's live channel was held up for 450 ms, as by a packet that is lost twice. In the next two seconds, 253 of 1,000 bets that South forwarded failed. Two cells missed the 400 ms in the same way.
- Ten seconds after the faults of `2+2+1/flapping@north:witness/thin@north:south` had ended, North called itself slow as soon as it had its shard back.

## Cause
- A narrow relay to the witness was kept as a last resort. But a link is not left while it carries relayed frames, so the owner could not go round its thin uplink to that relay, which the majority needed.
- A path that moved to a neighbour dropped the frames that it had kept, on the mere suspicion of a shared wire. Their bets waited half a second to be forwarded again, and the rule for load took that for a queue.
- A path is congested if the path to its relay is. North-2 reached south-1 by way of the witness, and the witness by way of south-1, so each verdict kept the other up.

## Fix
All in `core/peers`.

- A narrow relay is a last resort only if there is no other way to the relay itself (`isLastResort`).
- The frames that are kept are sent by the new path, unless a queue has been seen (`take`). The path is still presumed narrow.
- A verdict that is borrowed from a relay must go back to a queue that was seen (`queuesBeyond`).

## Test
`TestCellsThatEachNeedOneRule` has a cell for each of the first two. `TestTwoPeersThatRelayForEachOtherDoNotStayCongested`.

## Cost
If the neighbour does share the thin wire, up to a second of frames is queued on it twice.
After a hold-up such as the one above no bet now fails, but a few that were forwarded in the next second still wait up to 900 ms, where they used to take 42.
