# An owner whose clock was just too fast refused every deadline, and stayed

**Mended.** Every bet with a `notAfter` was `unavailable` for as long as the owner's clock was 276 to 288 ms fast. A clock that drifts takes minutes to cross that band. Nothing was lost.

## How it showed
A tester of the core found it with real nodes, by setting one clock in steps of 3 ms. All of about 1,000 attempts in 12 s were refused, the epoch stayed, and `status` sometimes said that all was well.

## Cause
[Our questions for the time](frozen-owner-judges-deadlines.md) brought it. A heartbeat's reading of a peer's clock allows for the wait until the beat, and agreed. The answer to a question allowed only for the round trip, and did not.
So each bet caused the reading that refused it. The next heartbeat agreed again, and an owner left only after a whole lease with no agreement.

## Fix
- An answer is no stricter than the last heartbeat. The delay matters only to a clock that is fast, and a bet that looks timely to such a clock is timely.
- An owner adds up the time for which it is outvoted, less the time for which it is not, and goes once that passes a lease. So it stays only if it agrees for about half of the time.

## Test
`TestAClockAtTheEdgeOfTheToleranceStopsNoShard`, in which stalls of 20 s fell to 0.7 s at most. In the tester's case no bet then waited over 1.9 s.

## Cost
The other nodes may find such a clock good enough while its own node does not. The shard may then go home and leave again, with the usual back-off. With real nodes, a clock 286 ms slow and slow disks in the other region, that cost waits of up to 5.7 s.
