# Single calls and old keys

2027-01-10. It stands, and misses its goals. It adds to [the cost of a call](cost-of-a-call.md).

- **Decision:** a single call uses almost no fresh memory, and a head that repeats is decoded and judged once. Searches for old keys share a job while the disk is quick. Each connection keeps its own reader and writer.
- **The number:** on the big day, an old key's search fell from 45 µs to 29. Taking a call's head fell from 4.3 µs to 1.5, and the nodes' collector from 14 CPU seconds to 9.5. **The goals were 12 µs for a call and 12 for an old key.** A call still costs about 50, of which 22 are its two system calls.
- **Price:** a call's state is used again, so its lifetime must be counted. A connection remembers up to four heads.

## How it was measured
`drill big-day --duration 24s --profiles`, at full scale with its faults taken out, on a 32-core EPYC VM that ran nothing else. That is 3 million bets, half of them single calls on 512 connections,
with 690,000 old keys and 9 million reads. The figures are CPU seconds in the profiles of the eight full nodes. The first two columns are one run each, and the others three.
The first and the third are from different VMs, and the line replaced credits between them, so compare them loosely. The last two were alternated.

| | With remembered heads | And shared jobs | All that is kept | And a convoy |
| --- | ---: | ---: | ---: | ---: |
| HTTP/2's readers and writers, with the streams' frames | 84 | 85 | 80 to 82 | 73 to 75 |
| … in system calls | 33 | 34 | 34 to 35 | 33 to 34 |
| … taking a head, after it is decoded | 6.5 | 6.2 | 2.3 to 2.4 | 2.2 to 2.4 |
| … encoding an answer | 9.2 | 8.9 | 7.6 to 8.2 | 6.7 to 6.9 |
| Searches for old keys | 31 | 24 | 20 to 21 | 20 to 21 |
| Allocating, anywhere | 34 | 29 | 25 to 26 | 24 to 25 |
| The collector | 14 | 13 | 9 to 10 | 9.5 to 10 |
| The scheduler | 15 | 17 | 18 to 21 | 20 to 21 |
| The nodes' loops | 121 | 128 | 137 to 151 | 144 to 150 |
| All nodes, in cores | 15.3 | 15.2 | 15.3 to 16.0 | 15.4 to 15.8 |

**The total did not fall.** The loops took more than was saved. They changed in the same hour, and a node with time to spare spends it on more and smaller turns: a burst of 2.5 times the rate adds only a tenth to the nodes' CPU.

Remembering heads was timed by itself on four shared cores, in one profile each of 150,000 calls: decoding a block fell from 4.1 µs to 0.9.

## What was built
- **Remembered heads.** A block that is nothing but indexes changes nothing in the table of headers, so the same bytes mean the same fields until some other block arrives. That needs no decoder of our own.
  It does nothing for a client that sends a new time-out or trace with each call, or keeps its token out of the table. Those still gain from allocating their fields once.
- **No fresh memory.** A call made about 4 KB of garbage by estimate, and each line of it was a cache miss. The call, its stream and the room for its answer now come from pools. Only one that ended in the usual way goes back.
- **Shared jobs.** Searches were spread over 16 jobs for each shard, which suits a slow disk. With the pages in the kernel's cache, each job's goroutine and its new stack cost more than its search.
  The second column also let a finished job wait for the node's next look at its calls. That saved the loops nothing, and would bound a shard's searches in each beat, so it was left out.
- **An entry is read into a buffer that is kept,** and only the wanted record is copied out.

## What lost
**One goroutine for many sockets** is in `ca23a6f2`. Readers ran as coroutines of one goroutine, and another wrote every connection's answers. If any blocked for a millisecond, the rest went back to their own.
A node with one thread spends 30% less on a call than a node with four, so we had hoped for most of that. Readers and writers saved 8%, the scheduler took some of it back, and all nodes together saved about 0.2 cores, which is within the noise.

## What was not built
- **A record's offset and checksum in its link.** A search now takes 8 µs for the index's page and 11 for the entry, in three or four reads of about 4 µs each. An offset would save perhaps 6, for a new format and a larger index.
- **Encoding the answers of twin reads once.** A streamed read costs the gateway 1.2 µs, in a flat profile. All encoding is 0.15 of that, and half of the reads are twins.
- **Suppressing bare acknowledgements.** They were a fifth of a connection's packets.

Decide again if calls come many to a connection, where the system calls are shared and the rest is all that counts, or if a node is given cores of its own and still spends as much.
