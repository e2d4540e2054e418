# A pushed feed

2027-01-08. It stands.

- **Decision:** replicas push what they release to a cache at each node that has a following reader. Parts follow shards. The SDKs hedge a silent stream, and join the pages that wait.
- **The number:** at the peak a record came 2.6 ms after its answer at p99, if the bet entered in the owner's region, in the quietest run. It had come after 105 ms. The loss of a region delayed it by 353 ms at most, where it had been 3.2 s.
- **Price:** 6 to 7% of the nodes' CPU for a reader in each region, and up to 32 MiB at its node. The aim of 20 ms in the owner's region is missed: 21.1 at best.

## The problem

A stream polled every 250 ms, up to a horizon that was published every 100. A reader learned of a dead node from three seconds of silence. Each reader took every record,
from the beginning. The two figures above for that design come from a trial of Homeward as an exchange would use it, and were not measured again.

## Getting entries to the reader's node

| Option | Built | Why, or why not |
| --- | --- | --- |
| Poll faster | No | Each reader would cost a round of disk reads and messages for each poll |
| Hold a fetch until there is something new | No | A round waits for every node, so each stream would need a lane for each peer. Eight readers would fetch eight times |
| A reliable subscription | No | It would need its own acknowledgements and resending, beside a fetch that already does all that |
| Pushes that only fill a cache | Yes | A lost, late or repeated push costs a fetch. The same `Read` judges a cursor, from the cache or from the disk |

The core has no effect for this. Between turns, the loop asks each watched replica for its newest entries. With no watcher that is one atomic load: three profiles
of the peak had 0.00, 0.00 and 0.01 s in the package, of 30. Entries are pushed only within a site. Across sites only the horizon is, so a thin link carries no more than a reader asks for.

A node watches the replica at which bets enter, and not its own. In the other region that one releases at the near side, so half of the records reach a reader there before their bettors have an answer.

## The 20 ms

Half of the peak's bets enter away from their owner. South answers such a bet when it has synced it, and its acknowledgement then needs 17.5 ms to reach North. Nobody in North may show the record sooner.
The median for those bets was 17.2 to 17.9 ms in every run, so the feed is at that floor, and 20 ms leaves 2.5 for all jitter. We could meet it by answering those bets later, and will not.

No run had a quiet machine. These are p99 in ms, with one reader a region unless noted. "Waited" is how long the 32 virtual cores waited for the host's, in all.

| Run | Waited | Owner's region | … entered there | … entered away | Other region |
| --- | --- | --- | --- | --- | --- |
| `region-loss`, its first 5 s | 96 s in 62 | 21.1 | 2.6 | 22.4 | 2.4 |
| | 271 s in 66 | 29.8 | 12.2 | 34.5 | 9.6 |
| | 407 s in 67 | 32.8 | 13.4 | 37.4 | 13.1 |
| `peak`, 15 s, with the bets' own p99 at 193 to 316 | 514 s in 89 | 50.8 | 38.9 | 66.5 | 25.8 |
| | 680 s in 100 | 51.7 | 30.2 | 70.7 | 14.8 |
| | 854 s in 100 | 57.9 | 28.8 | 78.9 | 17.5 |
| The same, eight readers. Two more were cut off by our limit on time | 514 s in 89 | 32.7 | 10.2 | 38.9 | 17.2 |
| `peak`, 10 s, on 16 cores of a busy machine, three runs | | 21.7 to 32.6 | 5.9 to 14.6 | 24.3 to 39.0 | 2.3 to 13.1 |
| The same, eight readers, six runs | | 22.4 to 31.4 | 4.0 to 14.3 | 24.7 to 34.9 | 2.3 to 17.8 |

## Parts

A part by the market's hash alone would have every reader decode everything. A part by shard alone is uneven, or empty, unless the parts divide the shards.
So a home's shards are laid end to end and cut into equal lengths. With 6 shards a home and 8 parts, the readers together decode each record 1.5 times.

Three rounds of 10 s of the peak, in turn, on 16 cores of a busy machine. CPU seconds:

| Readers in each region | All nodes | In the feed's package and what it calls |
| --- | --- | --- |
| 0 | 35.9, 33.9, 34.9 | 0.0, 0.0, 0.0 |
| 1 | 38.5, 36.2, 39.3 | 2.4, 1.9, 2.5 |
| 8 | 46.1, 43.7, 37.5 | 3.7, 3.6, 3.2 |

On the 32 cores, the one whole round of 15 s gave 70.3, 75.8 and 77.1. So the feed's own code costs half as much again for eight, and the sockets' writes come on top. Most of that
is for each message: a wake-up, a cursor and a write. Only gathering records for longer would remove it, which a reader can ask for with `linger`.

## Slow readers

A reader that takes 150 ms a message [must keep up](bugs/slow-readers-of-the-feed.md) with 20 bets a second, and a matcher must have each at once. A node cannot tell the two apart, since thousands of small messages
fit in a socket's buffers. We thought of a bucket of messages, and of pushing only once a page is large. Both move the rate at which a slow reader falls behind, and the second delays a quiet market.

So the reader says, with `linger`. A request that has none of the new fields was written when the pages promised four messages a second, and keeps them. The SDKs ask for none, and join whatever waits.

## Leaving a dead region

A shorter time-out would drop a sound stream at each pause, and never finish a page on a thin link. So after 170 ms the SDK opens a second stream from the same cursor, and keeps whichever sends first.
It waits longer after a long gap. A node that is cut off still answers, so it sends its quick heartbeat only while it can read every shard.

The longest delay at 200 bets a second, on three busy cores:

| Fault | Runs | Delay |
| --- | --- | --- |
| The reader's region is killed, with the regions 4 ms apart | Two for each SDK | 147 to 307 ms |
| It is paused | One, in Go | 331 ms |
| It is cut off | The same | 472 ms |
| A node that pushes to the reader's is killed | The same | 266 ms |

**A wrong guess:** that a stream's first message is always prompt. Eight readers from "now" queue for their token's two turns, and in three runs of four one or two of them moved to the other region.
The SDKs now give that message a second, and in three more runs none moved.

## New kinds, and old readers

`allKinds` is not part of a cursor's filter, or a reader that had stopped at its first release could never go on. It stops before that record's whole entry, since a cursor cannot point inside one.

A CSV file cannot gain a column, and we did not want to rewrite a file that others have read. So one without `kind` stops at the first new kind, and a new file carries on from its cursor.
PostgreSQL gains `kind` with a default, which rewrites only the rows of changes.
