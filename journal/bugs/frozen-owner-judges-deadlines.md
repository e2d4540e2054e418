# An owner that had been frozen accepted bets long after their deadline

**Mended.** A bet first sent 15 s after its `notAfter` was accepted, by an owner whose machine had been frozen for 20 s.

## How it showed
In the simulator, with the other region dead, so that nobody took over during the freeze.

## Cause
The age of the peers' clock readings was measured by the monotonic clock, which froze with the wall clock. So they still looked new, and still agreed.
The simulator never froze both clocks, and its referee allowed a deadline ten minutes.

## Fix
Nothing on a frozen machine can tell. So a bet that looks timely waits at the owner until a majority agrees with its clock by readings taken after the bet arrived (`core/shard/deadlines.go`).
One that looks late is rejected at once, since a freeze only makes a clock slow.

## Test
`TestAnOwnerThatWasFrozenAcceptsNoBetSentAfterItsDeadline`. Storms now freeze whole machines, and the referee allows 5 s while most clocks have kept within a second. With the fix taken out, 600 seeds did not find it, so the script is its guard.

## Cost
A bet with a `notAfter` waits for a round trip to a majority, and for the peers' next heartbeat, before it is decided. That was about 65 ms more, until [the owner began to ask for the time](markets-that-stay-pass-250-ms.md).
On `homeward dev` (2+2+1, three cores, 1,800 bets a second for 10 s, one run each), p50 went from 44 to 109 ms and p99 from 56 to 140 ms when every bet had a deadline.
With North dead such bets took 150 ms, and 195 ms at p99. For this, `load --deadlines 1` was changed to set them 10 s ahead, since most of its own are missed and do not wait.
The deadline is judged at the end of that wait, so one that is nearer than that is missed. Other bets are unchanged, and may overtake it.
