# A narrow path was given a whole crowd of bets, or the same ones twice

**Mended.** Where every majority needed a starved node or a thin link, a shard took no bets for 11 to 20 s, or for minutes. Nothing was lost. [Rarer stalls of the kind remain](pairs-miss-the-limits.md).

## How it showed
In [the matrix](../matrix.md), where five cells missed a limit that they had kept at `ccb1f64`. We traced each, with every append and the length of every queue.

## Cause and fix
We had called most of these stalls arithmetic, or dice. Most of what was queued was our own doing.

| Cause | Fix |
| --- | --- |
| A throttle ended once its follower had caught up, which it had only because bets were being refused. Over a hundred of the matrix's bets then left at once | It stays on for a second after the last refusal, and the owner goes by it as well as by the view |
| Its end made Raft go back, and each probe then sent everything again, up to four times | Raft goes back only if entries were left out |
| The refusal of an older append made a throttle repeat the one in flight | That refusal is ignored |
| A new owner made 420 entries before its first append had turned the witness's throttle on | A narrow path has no room, even then |
| Refusals and forwards to a starved node were rationed only while it called itself slow, which it does not if no other does better. This is the stall that had grown with credits | They are rationed while it is short of CPU |
| A node whose links had just stopped counting as slow passed on all its waiting calls | They are rationed for 16 s more |
| A path went back to a direct link that was still draining, and sent its kept frames again | That link counts as congested |
| A thin uplink was gone round by way of the witness, whose link to that node is the same wire | The peer's own word on the relay's link counts too |
| A narrow path tried each starved relay in turn, and each change had entries sent again | Such a relay is taken only round a cut |
| A detour looked wide beside a narrow path between the same two sites | It is presumed as narrow |
| The only relay was itself sent old entries, and was left for a link that was cut | It is sent none while a majority needs its path, and is kept |
| A frame on Bulk that a new path had overtaken was dropped on arrival, though no path repeats those | It is taken in |

The longest stall in a cell, in seconds. The seeds are the first so many. Each row was measured once its own cause was mended, and before some later rules.

| Cell | Before: median, worst, misses | After |
| --- | --- | --- |
| `1+1+1/starved@north-1/starved@witness-1` | 1.0, 11.4, 1 of 24 | 1.2, 1.8, 0 of 12 |
| `2+2+3/dead@witness/starved@north` | 8.5, 12.5, 4 of 24 | 3.0, 3.8, 0 of 12 |
| `2+2+1/uplink-thin@witness-1/dead@north` | 4.5, 12.7, 1 of 24 | 4.5, 6.8, 0 of 24 |
| `2+2+1/starved@north/starved@south-1` | 4.2, 17.2, 4 of 24 | 3.6, 7.2, 0 of 12 |
| `1+1+1/uplink-thin@north-1/one-way-cut@witness:south` | 6.4, over 20, 9 of 24 | 4.1, 15.9, 5 of 24 |
| `2+2+1/starved@north/uplink-thin@witness-1` | 5.1, 8.6, 0 of 8 | 3.0, 3.4, 0 of 10 |
| `2+2+1/starved@north/dead@south`, for `no-end` | 5 of 24 | 2 of 12 |

We traced the seed that CI plays first, so that seed flatters these rules. The two cells that still miss in other seeds pass in it.

## What failed
- To begin each epoch with small entries that double. The three cells with a thin relay missed in 29 runs of 72, against 23 without it.
- To presume every path to a starved node narrow after 2 s without an owner. The same seeds missed.
- Not to time an append that an earlier copy may have answered. Nothing changed.
- Without the rule on starved relays, the other rules made two cells worse: each missed in 2 seeds of 8, where it had in none.

## Test
`TestANarrowPathThatEveryMajorityNeedsIsNotFlooded`, and the matrix itself.

## Cost
After a stall on a path that has queued, waiting bets are let in over a few round trips, and not at once. Resolves went first, so the sweep aborted more of the funded bets that had waited for seconds, until [that was mended](sweeps-overtake-retries.md).
In the script `funds-a-stopped-market-takes-no-more`, six dice had 1 to 20 of its 20 bets accepted, with a median of 4. Before, they had 4 to 20, with a median of 17.
A laggard that is the only relay does not catch up while its path queues.
