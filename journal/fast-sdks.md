# Each SDK at the cluster's pace, and no second copy of a line

2027-01-10. This stands. It replaces what [three SDKs](three-sdks.md) left out of TypeScript and Java, and the hedge that all three sent after four times its usual wait.

- **Decision:** TypeScript and Java carry bets and short reads on streams with little for each, and enter at the shard's entrance. All three hedge one call in 32 behind a line, and move new calls if those hedges win.
- **The number:** one TypeScript process went from 11,000 to 14,000 bets a second to 40,000 to 52,000. A JVM in its second and third seconds went from 32,000 to over 150,000.
- **Price:** TypeScript has its own encoder, decoder of records and single call, and both have a copy of XXH3. A client that reads has up to two more streams to each node, of a token's 5,000.

## How it was measured
[bench/sdks](../bench/sdks/main.go) plays one workload through each way. Most of the work was done on six cores of a machine whose load average was near 100, where the same run varied twofold.
So the steps below are single runs, and show only large differences. This table is of three alternated runs on a quiet 32-core machine, with `-warm 1500ms -for 1500ms`. Before is `2504b5fc`, and after is `19619e5a`.

| | Before | After |
| --- | --- | --- |
| TypeScript, 3,000 open: bets a second | 11,430, 11,708, 13,594 | 40,374, 51,636, 46,402 |
| The slowest suspension beside that, ms | 477, 406, 376 | 86, 97, 87 |
| TypeScript, offered 30,000: p99, ms | 3,279 to 5,230, with 18,000 refused | 62.0, 51.8, 93.2 |
| Bare streams, offered 30,000 | 51.0, 51.1, 51.0 | 51.5, 51.3, 51.1 |
| Java, 8,000 open: bets a second | 33,164, 31,814, 33,122 | 150,477, 158,619, 159,102 |
| Java, offered 100,000: p99 | 1,709 to 1,884, with 150,000 refused | 55.9, 53.6, 53.3 |
| Bare streams, offered 100,000 | 52.8, 52.0, 52.4 | 54.7, 52.8, 52.7 |
| Go, offered 200,000: p99 | 54.8, 54.9, 54.3 | 55.1, 54.5, 55.0 |
| Bare streams, offered 200,000 | 62.8, 65.0, 58.1 | 64.5, 57.8, 58.9 |

The old Java SDK was much better once warm: 60,000 a second after 4 s, at 30 µs a bet. Go needed nothing. It beats bare streams because those enter at any node.
We do not know why TypeScript's p99 was 42 ms over in one run. A major collection is our guess.

## TypeScript
| Step | CPU µs a bet, of the whole process | |
| --- | ---: | --- |
| Before | Fell behind at 8,000 a second | A bet was encoded twice and decoded once before it left: 8.7 and 14.5 µs of that |
| Encode once with the library's writer, one timer for three, records decoded by hand | 82 | The collector took 24% |
| Callbacks for four layers of promises, and items written into shared slabs | 49 | An item takes 0.8 µs, and 9 through the library. Its writer allocates a buffer outside the heap for each |
| Records made as literals | 37 | **Wrong first:** a copy of a blank record was no faster than the library's 5 µs. A literal takes 1.6 |
| Slots for a Map and a Set | 58 to 51, at 15,000 a second on three nodes | 3 MB was promoted in each young collection, and then under 1. V8 links a Map's old tables to the new, so a dead one in the old generation kept every bet alive |
| One promise for a bet, and one timer for all | 40 to 35 | |
| Short reads on streams | 1,860 to 51 for a read | |
| Single calls without Connect's pipeline | 745 to 240 for a lookup | From 1,400 a second to 4,800. Java makes 64,000 |

`--no-allocation-site-pretenuring` gained nothing. What is left is mostly the copying of what lives as long as a bet does, the program's own promises included.
Decoders made with `new Function` would cover every message. We did not build them: some programs forbid that, and no compiler would check them.

## Java
These were changed together, and took a warm JVM from 30 µs a bet to between 11 and 15.

- The loop was a `ScheduledThreadPoolExecutor`, which took a lock and a heap operation for every task, and three timers for each bet. It is now a queue and a heap of its own, with one timer a call.
- Each result woke a thread. One now takes them all, and another joins every 2 ms that they wait. Fixed batches (not built) would deadlock a continuation that waits for a later result of its batch.
- A bet's fields were found by reflection three times.

Short reads on streams went from 42 µs to 13. Entrances were added last in both SDKs, and their gain was not measured alone.

## Hedges
Every SDK put a hedge off while its node was answering others, but sent it all the same after 480 ms. A line may be 2 s long. In the story `LongLine`, Go made 1,842 attempts for 1,000 bets. All three must now stay within 1,250.

| Option | |
| --- | --- |
| No hedge at all behind a line (not built) | A region that is ready but seconds late would keep every bet |
| A hedge that wins earns two more (not built) | In an overload the other region's line is short, so hedges win there until half of the owner's work is copies |
| **One in 32, and a quick win moves new calls for a second** | No copy is made of those. The story `LateRegion` holds it |
| Credits in TypeScript and Java (not built) | Without Go's account of shards and markets, one stalled shard would take a stream's whole grant |

A silence also earns free hedges. It must now last a quarter of the node's recent waits, since a line's answers come in bunches.
A retry follows the node's pushback of 500 ms, so TypeScript's and Java's 50,000 calls come back at most 100,000 times a second. We changed nothing there.

**What can still double:** a client with one bet in flight cannot tell a line from silence, and hedges it. Go's other calls are hedged at 120 ms, on streams while the other region has half of its credits free.

## Decide again if
- an idle Go client's CPU matters. With one call always open it probes every node, and took a fifth of a core;
- TypeScript must make more than some thousands of lookups or deposits a second. Deposits could go on `MoveFunds`, as Go's do;
- the protobuf library decodes a record in under 2 µs.
