# The aide, and a lane for each forwarder

2027-01-10. **Both stand.**

- **Decision:** while a loop works for over 70% of its time, a second goroutine delivers its frames and answers and reads its peers' sockets. A second worker joins at 1.2 ms of work, and not 4.
- **The number:** in a burst the hot owner takes 204 to 227 turns a second, where it took 133 to 175. The burst's worst second had a p99.9 of 225, 247 and 304 ms, against 244, 264 and 442.
- **Price:** about a tenth of a core more on that node, and one more copy of each frame.

## Method
Each run is 6 s of the big day's calm and one burst of 5 s, at full scale on a VM of 32 cores, with no faults and **no audit**.
A record has the time of its decision, so each wait can be split there. "Stolen" is the cores that the VM's host took during the burst.

## Where a calm bet's time went
| Median, ms | Until it is decided | From then | All | The least |
| --- | ---: | ---: | ---: | ---: |
| It enters in the owner's region | 50 | 54 | 105 | 71 |
| It enters in the other, before | 69 | 37 | 107 | 36 |
| The same, with lanes | 34 | 38 | 73 | 36 |

A forwarded bet brings two readings of the clock, which should save it a round trip. On the big day it never did.
Stock clients call any node, so three replicas forward a hot market's bets. The owner kept one lane and one second for them all, so each forward displaced the last one's second, and stood behind bets that needed a whole trip.
The simulator's test had only one forwarder. Each forwarder now has a lane.

We looked again for a way to spare the owner's own region that trip, by deciding at once and having voters refuse a late entry. A new owner that finds such an entry cannot tell whether a dead region has answered it, so it must keep it. That is unsound.
The other 35 ms of a calm bet are about ten waits for a turn.

## Where the hot owner's loop went
Its shares of a second in a burst, before: the hot shard 0.55 to 0.65, reading sockets 0.11, `Step` 0.09, sending and answering 0.09, and collecting 0.04. The other shards took 0.12, sometimes on a second worker.
So it had no time left, and turns grew to 10 ms. Two stolen cores then made a line of seconds.

## The options
The figures are the median wait of a hot bet from the owner's region, and the worst second's p99.9, in ms.

| | Under half a core stolen | 1 to 3 cores stolen |
| --- | --- | --- |
| None | 286, 415; 252, 422; 213, 409 | 340, 3,264; 603, 4,657 |
| Eight threads a node, and not four | 251, 818 | 339, 3,737 |
| A second worker at 1.2 ms | 167, 306; 176, 269 | 921, 4,804 (4 cores) |
| That, and reading ahead | | 248, 532 |
| Those, and answers by the aide | 165, 364 | |
| **Those, and frames by the aide** | 194, 314; 151, 256 | 211, 421; 492, 2,646; 736, 5,644 |
| Those, and a higher priority for the loop's thread | 161, 284 | 294, 506 |

These are few runs, and the host's share varied. The second worker is the surest gain. That priority helps on a busy host rests on one pair of runs. With 5 to 11 cores stolen, every variant collapsed.

The figures at the top are from three alternating runs of `7596beed`, which had that priority, on a quiet host. Storage and the line had also improved by then.

## What failed
- **The priority,** which is in `7596beed`. Where seven nodes share four cores, the loops that have it starve the others. `drill overload --times 1.2 --cores 4` changed owners 3, 4, 0 and 4 times with it.
  Without it there were none in three runs, and 8 in one whose host was very busy. It also needed a privilege.
- **Huge pages for the heap, and a profile-guided build,** again. In three alternating rounds the host stole 1 to 6 cores, and the waits followed that and not the variant.
- **The aide first took the loop's own wake-ups** from the poller, and could leave it asleep until its next tick. A review found that.
- **Reading a varint from one word, with no loop.** `BenchmarkBets` took 1,354 to 1,502 ns at the owner, against 1,341 to 1,370. The time that a profile gives `Reader.Uint` is the first touch of the bytes.
- **We blamed hedges.** Every client already throttles them.

## What is left
The hot shard's own work is about 4 µs a bet, twice what its benchmark takes on a quiet core, and its profile is flat. One core cannot do much more than a burst of that.
To go further, one market's decisions must be split among cores by account, which only its escrow and its positions forbid.
