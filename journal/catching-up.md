# Catching up at the peak

This stands. [A later entry](what-bets-leave-over.md) widens the reads of a follower that is not throttled.

- **Decision:** an append that was refused is no longer timed, and the reads for a throttled follower grow for as long as each takes under 120 ms. An owner paces its reads only while it can commit bets without the replicas that lag.
- **The number:** at the peak, a wiped region has every copy of 35 s of bets after 2.8 to 3.1 s, where it took 29. That is 11 to 12 times the rate at which the final wrote them.
- **Price:** up to 1 MiB in one read, where it was 64 KiB. A path with a round trip of over 120 ms that is presumed narrow still carries 64 KiB a trip, for those 5 s.

## The problem
A wiped region needed 11 s to catch up on 14 s of the peak, where `73b537c` had needed 1.2. The other 47 shards were done in 2 s.

A final writes about 1.1 MB a second: 25,000 bets of 43 bytes. One read of 64 KiB in each round trip of 40 ms is 1.6 MB a second, so such a catch-up barely gains.
The bounds are much further off. A node may read 32 MiB a second for replicas that lag, and a follower may have 8 MiB in flight.

We logged each append to a replica that lagged, on real nodes, with the state of its throttle. That showed three things.

1. **A refused append was timed for ever.** A new owner first offers a returning replica the entry at which its epoch began, here entry 883. An empty replica refuses it, and the owner goes back to entry 1.
   But it went on waiting for 883 to be acknowledged. After 500 ms it took that wait for a queue, and so throttled the replica again each time that the throttle had ended. That stopped at entry 883 exactly, and the rest took 0.3 s.
2. **A throttled append held one read, whatever its window.** A path is presumed narrow for 5 s after any queue, and one that has just healed often is. In that time the hot shard gained nothing.
3. **The window had no bound.** It tripled with each of those small appends, and we saw it at 4·10^17 bytes, a few trips short of overflow.

Our first guess was the second alone. It is not what slowed the wiped region.

## Old and new, in turn
On 32 idle cores of an AMD EPYC, at 60,000 bets a second with 25,000 on one market. Three runs of each, alternately. The times run from North's start until every shard has every copy.

| North is wiped, and | `ccb1f64` | With these changes | The worst second's p99.9 meanwhile, old and new |
| --- | --- | --- | --- |
| Starts after 14 s of bets | 11.1, 10.6 and 11.3 s | 1.5, 1.7 and 1.4 s | 214 and 211 ms |
| Starts after 35 s of bets. The load ends 10 s later | 29.4, 28.7 and 29.2 s | 2.8, 3.1 and 2.8 s | 194 and 153 ms |

The second is `homeward drill region-wipe --seed 7 --fault-at 20s --outage 15s --duration 45s`. The p99.9 is of the first three seconds, and of the first eight.

## What each change gains
Real nodes on five cores of a busy machine, with 27,000 bets a second, 25,000 of them on one market. One run each, so only the large differences count.

| | Until every copy is back |
| --- | --- |
| Wiped, and started after 10 s of bets, as it was (with 30,000 a second, and retries) | 11.7 and 13.3 s |
| Wiped, and started after 30 s of bets, with the first change alone | 2.1 s, at 26 MB a second to each of two replicas |
| Cut off for 26 s, with the first change alone. The path to north-1 was presumed narrow | 7.4 s |
| Dead for 26 s, and back over 100 Mbit/s, with both | 8.1 s, with p99.9 at most 203 ms. The link needs 5.5 s for that log |

Whether a healed path is presumed narrow is a matter of chance on real nodes, so the second change was measured in the simulator, as a multiple of 1.6 MB a second
(`TestAHotShardCatchesUpAtTenTimesWhatAFinalWrites`). An empty disk went from 1.0 to 18.8. A path that has just been late went from 6.3, most of it after the 5 s, to 12.7.

## Options for the throttled append
| Option | Built | Why not |
| --- | --- | --- |
| Always read 1 MiB | No | A read is kept for 250 ms, and an append over a thin link takes longer. Each small append would read 1 MiB again |
| Fill the window | No | The window aims at trips of 333 ms, on the channel that bets take. At 25 to 100 Mbit/s they would wait behind that for the whole catch-up |
| Several appends in flight | No | It would be a second throttle |
| Size the read by the last trip, aiming at 120 ms | Yes | Kept. Below about 4 Mbit/s no read grows, so a thin link sees no change |

## Pacing
With larger reads, `TestAnOwnerThatHoldsUpACatchUpMakesWay` failed. There every majority needs a laggard, and the owner's allowance for reads is tiny. It had passed because the owner, waiting for that allowance, saw no progress and stepped down, and its successor did not pace.
But pacing is there to leave room for bets, and no bet can commit meanwhile. So an owner now paces only while a majority is up to date, and the catch-up needs no election.

## What should make us decide again
- A node that serves more than two laggards of finals at once. They share its 32 MiB a second, which is thirty times what one final writes.
- Regions that are over 120 ms apart.
