# A trading token could make nodes drop each other's packets

**Mended.** Other tokens' bets waited for seconds, or failed as undecided. None was lost or charged twice.

## How it showed
A trading token sent changes to `north.$marks` and `south.$marks` that named version 2^63, about 900 a second, through the witness. In 5 s two owners each logged
`dropped the rest of a packet` 2,200 times, and a bet that usually took 14 ms took 2.5 s.

## Cause
Before it refuses [such a version](export-negative-market-version.md), the gateway looks for the change's key. It did not validate that lookup, and a lookup on a market for marks is
invalid. A peer that cannot read a request drops all that follows it in the packet.

## Fix
The gateway refuses such a mark at once. No release has recorded one, so it cannot be a retry.
And whatever a single call hands to the node is first checked by the rule that peers read it by, including the requests that the gateway makes up.

## Test
`TestAMarkWithAHugeVersionSendsNoPeerAnInvalidRequest`, `TestARequestThatNoPeerCouldReadGoesNoFurther` and `FuzzRequests`.
Every test of the gateway sends its requests through the encoding between nodes.

## Cost
A call that is not on a stream is validated twice.
