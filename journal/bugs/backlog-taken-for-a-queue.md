# A region that came back left new bets unanswered

**Mended.** For 2 s after a pause or a cut, a node said that it was ready, and the bets that it relayed got no answer.

## How it showed
To a client that hedges less than the SDK. Its p99.9 was 1,071 ms, and 341 with the fix.

## Cause
A node that wakes gets through its heartbeats at once, and its megabytes of entries a moment later. Its peers took that for congestion, and dropped their answers.

## Fix
Frames that waited for a silent peer count as a queue only if it had been silent in the 2 s before too (`core/peers/congestion.go`).

## Test
`TestFramesThatWaitedForAPeerAreCongestionOnlyIfItKeepsStopping`.

## Cost
A starved node's queue is found one pause later.
