# Places for changes, and turns for tokens

2027-01-09. Turns stand. [The line](the-line.md) has replaced places, the turns of batches and the rests after refusals. Turns at the owner were first left out, and then kept [for half of the time](#turns-for-half-of-the-time). They are now [all that a replica does](equal-shares.md).

- **Decision:** a write that needs no credit needs one of its token's places, and a token's batches take turns. A stream that earns refusals rests while its node is short of CPU.
- **The number:** a token can have 12,288 changes of a kind open at a node, where it could have hundreds of thousands.
- **Price:** further ones are refused, and a resting stream hears of its refusals late.

## The problem
[Bulk work kept bets and suspensions out](bugs/bulk-work-needs-no-credit.md), and a burst on one market overran its owner. In both, one token filled a queue that all shared, and the owner then refused whatever came next.

## The options

| Question | Option | Outcome |
| --- | --- | --- |
| What meters a change | The bets' credits | Not built. In another token's surge they fall to about 1,500. A batch of 10,000 creations would then never get in whole, and a self-exclusion could be refused for somebody else's load |
| | **12,288 places for each token and kind** | It is the largest message and some single calls. Each kind has its own, so a token's list of exclusions cannot refuse its suspension |
| Batches side by side | Refuse what finds no place | Not built. `CreateMarkets` has one answer for all its markets, so every call would fail in part |
| | **They take turns in the gateway** | 50 calls of 10,000 were done in 6 s, and none of 29 bets beside them failed. Before, 65 of 145 did, and 18 suspensions |
| Whose call it is, at the owner | The token's number | A forwarded request does not carry it |
| | Its bearer | That is 64 bits, and already travels for revocations. No message changes |
| Refusals | Always limit their rate | Not built. With cores to spare, a refusal should come at once |
| | **Rest only while the loop is short of CPU** | See below |

A halt has places of its own, and so have [the changes for stopped shards](bugs/a-stopped-shard-holds-up-batches.md).

## Turns at the owner
Each of a replica's queues became a `fairQueue` by bearer, and stops got one of their own. The question was how long a token's queue may stand before the owner refuses a write that holds a credit.
The burst is four streams that heed no credits, on five nodes that share two cores. The surge is `drill token-surge --times 3 --cores 1 --nodes 1 --copies 1 --markets 2000`, for 5 s. The machine was busy.

| | Burst: let in and left undecided | New epochs | Surge: the other token's bets in time, % |
| --- | --- | --- | --- |
| One queue, 300 ms, and no rests | 489,000; 518,000 | 6; 0 | 94; 92; 93 |
| **One queue, 300 ms, rests of 40 µs a refusal** | 85,000 | 0 | Not run |
| Turns, 300 ms, rests of 20 µs a refusal | 235,000; 317,000 | 0; 0 | 95; 91 |
| Turns, 1.5 s. The burst had rests of 40 µs | 0 | 0 | 92; **57; 76**; 97 |
| Turns, 1.5 s only for a token with no rival, 20 µs | 41,000 | 0 | **67**; 95 |

With 1.5 s, the floods of `TestWritesThatComeInBulkAreMetered` all passed. But no option mended the burst without sometimes costing the other token far more. We guess that its own queue then stands, since it gets only half of the owner's time.
Single calls at twice capacity showed no sure change: 109 and 52% of capacity in time before, and 124 and 122% with turns.

## Turns for half of the time
The guess was right. A surge costs capacity, so a token that sent half of it needs more than half of what is left. Its credits allow for that, and equal turns overrule them.
In the model of `internal/core/credit`, this percentage of the other token's writes is in time:

| It sends, of the capacity; the surge leaves | One queue | Turns alone | **Every second by turns, the rest by age** | Every fourth |
| --- | --- | --- | --- | --- |
| A quarter; all | 94 | 100 | 100 | 98 |
| A quarter; 80% | 87 | 100 | 100 | 90 |
| Half; all | 95 | 100 | 98 | 95 |
| Half; 80% | 79 | **23** | 73 | 78 |

We read a second cause in the code. An entrance took a call for lost once most later ones were answered, and forwarded everything again. With turns, other tokens' answers did that. It now counts only the same token's.

The drill had also misled us. With `--times`, the load follows a measure of capacity that varied from 103,000 to 168,000, and one queue had 94 and 61% at those two. So we fixed the rates.
These ran alternately, with `--cores 1 --nodes 1 --copies 1 --markets 2000`, on cores that other tests kept busy. They show a direction, and no more. No owner changed in any drill.

| | One queue | As it is now |
| --- | --- | --- |
| The burst: let in and left undecided | 24,000 | 0 in five runs, with no new epoch |
| `token-surge --rate 70000`: the other token's bets in time, % | 89.6; 99.6; 99.6 | 100; 100; 100 |
| The same at 120,000, which is about the capacity | 84 | 54, when the capacity was 85,000; 88 |
| `overload --rate 200000`: thousands a second in time | 81; 99 | 105; 73 |
| `overload --times 2 --protocol json`: the same | 28; 21 | 26; 33 |
| `overload --times 10`: the same, and the capacity | 59 of 120; 21 of 128 | **29** of 148; **5** of 171 |

The last row may be a cost of keeping writes for 1.5 s. But its load was larger too, on three shared cores, and [a quiet machine](#a-regression-that-was-a-change-of-load) showed no such cost.
Turns did not mend the burst by themselves: on those busy cores they left 144,000 to 349,000 undecided, with 18 to 39 new epochs. That took [two more changes](bugs/a-burst-overruns-its-owner.md), which we did not run apart.

## A regression that was a change of load
We then ran `drill token-surge --times 3 --cores 4 --markets 20000 --fault-at 2s --outage 6s --duration 11s` with two builds alternately, on an idle machine of 32 cores.

| | The other token's bets in time, % | Those on the hot shard | In time, of all that were decided | p99.9 until told, ms |
| --- | --- | --- | --- | --- |
| `2920495c` | 98.3; 99.0; 95.5 | 96.9; 97.8; 90.7 | 98; 99; 98 | 527; 423; 571 |
| `5982eab8`, at capacities of 271,000, 359,000 and 221,000 | 80.8; 58.2; 92.6 | 60.5; 10.8; 84.5 | 88; 75; 96 | 983; 1,028; 560 |

`hot-surge --times 3` and `overload --times 10` were no worse. We guessed that turns held the other token below its rate, and that the 1.5 s let its queue stand.
So we took each change out of `4ae95f6a`. These runs had `--rate 270000 --hot-rate 112500 --duration 9s` and no `--times`. Four ran at once on eight cores each, which was too few: most capacities were near 190,000, and refusals took seconds.

| | The other token's bets in time, % |
| --- | --- |
| `2920495c` | 71; 85; 99 |
| `4ae95f6a` | 4; 2; 3 |
| With order of age alone | 2; 0; 8 |
| With 300 ms | 12; 1; 4 |
| With no rests | 1; 1; 20 |
| Age, and 300 ms | 7; 3; one timed out |
| Age, and no rests | 2; 3; 29 |
| All three | 3; 5; 51 |

Nothing closed the gap, because **the two builds' drills send different loads.** At `2920495c` the other token sends a quarter of the capacity. Since `fab18934` it sends half.
So we built each with the other's load too. These had `--rate 240000 --hot-rate 100000`, two at once on cores of their own. The first two rows ran side by side, and so did the last two.

| The build, and what the other token sends | Capacity, thousands | Its bets in time, % | Those on the hot shard | All in time, thousands a second | p99.9 until told, ms |
| --- | --- | --- | --- | --- | --- |
| `2920495c`, half | 240; 332; 326 | 68.7; 99.4; 89.0 | 40.9; 98.7; 78.0 | 189; 296; 268 | 1,129; 422; 682 |
| **`4ae95f6a`, half** | 255; 297; 289 | 80.3; 95.7; 91.5 | 74.6; 90.9; 85.3 | 179; 269; 250 | 1,382; 556; 736 |
| The same, with order of age alone | 333; 280; 306 | 98.1; 86.1; 95.3 | 95.8; 70.2; 90.7 | 287; 257; 258 | 467; 719; 518 |
| **`4ae95f6a`, a quarter** | 308; 303; 311 | 100; 94.6; 100 | 100; 90.6; 100 | 274; 256; 257 | 350; 712; 382 |

The host took CPU from the second run of the last two rows.
With equal loads, three runs show no difference for the other token, so we changed nothing. Neither build keeps 99% of its bets in time when it sends half: [that is open](bugs/an-overload-costs-capacity.md).
In each pair, the newer build decided 5 to 9% fewer bets of both tokens in time. We did not trace that.

A drill is part of the program that it times. Before comparing two builds, compare their drills.

## The start of a surge
Turns mend the other token's part of [that bug](bugs/a-surge-begins-with-a-long-queue.md) in the model of `internal/core/credit`: over 99% of its writes are in time, against 94.6%.
For the surging token's own wait we tried more things there. The rise is from nothing to 250,000 writes a second, on a node that can carry it. The stall is of 250 ms, at 40,000 a second.

| | Longest wait in the surge, against a goal of 400 ms | The rise: held back by an SDK; refused without one | The stall: held back |
| --- | --- | --- | --- |
| **As it is** | 525 | 5,033; 0 | 1,083 |
| 5,120 spare credits, and not 8,192 | 372 | 12,402; 2,797 | 1,083 |
| Streams are told half of the spare credits, and the rest as answers come | 418 | 9,744; 0 | 3,280 |
| A late answer uses up two spare credits, and not one | 482 | Not run; 3,262 | Not run |
| It uses up eight | 459 | Not run; 4,000 | Not run |

All turn away load that the cluster could carry, to shorten the first half second of one that it cannot. We kept none.

## When to decide again
If ten times capacity comes to do worse on a quiet machine, cut the streams' grants while writes are late. If a node on a long path needs more than 12,288 changes open, scale the places by the path.
