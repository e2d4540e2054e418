# Garbage and cache misses

2027-01-10. It stands, and misses its goal.

- **Decision:** a market's book fits in 512 bytes, memory with a clear lifetime is used again, and a fold of states copies bytes. No message and no timing changed: the seeds that we compared kept their hashes.
- **The number:** the peak's profiles fell from 35 to 38 µs a bet to 29 to 34, or by 12%. A small big day fell by 6%. Profiles miss about an eighth of the CPU that the drill's own figure counts, so **the goal of 30 by that figure is not met.**
- **Price:** a book has no room left, so a new field must displace another. A node keeps two blocks of up to 1 MiB for each busy peer and channel.

## How it was measured
`drill peak --duration 20s --profiles`, at full scale: 1.2 million bets. Nodes, load and relay shared four cores of a machine that was busy with other work.
So turns were fewer and caches colder than on a quiet one, and the waits mean nothing. The builds were alternated, three runs each. The figures are CPU seconds in the profiles of all seven nodes.

| | Before | After | After, with a book of 536 bytes |
| --- | --- | --- | --- |
| All | 41.7, 42.5, 45.4 | 35.1, 37.6, 40.9 | 37.7, 41.1, 40.0 |
| System calls, which no change touched but for one | 6.9, 6.8, 7.1 | 6.5, 6.9, 7.4 | 6.5, 6.8, 6.6 |
| The collector's marking | 3.2, 3.5, 3.7 | 1.2, 1.6, 1.5 | 1.9, 2.5, 2.4 |
| Allocating | 3.3, 3.3, 3.8 | 2.8, 3.0, 3.0 | 2.7, 3.0, 2.7 |
| Garbage, in GB, with some from the markets' creation | 4.0, 3.9, 3.8 | 2.5, 2.8, 2.1 | 2.2, 2.3, 2.3 |

`drill big-day --scale 0.05 --duration 60s`, up to its first fault, went from 33.9, 34.2 and 33.4 to 31.5, 31.8 and 31.9. At that scale nearly all is the fixed cost of turns and frames. It was not timed at full scale.

## What each change gains
Only the book was timed by a build of its own. The other rows are the time in the functions that each changed, in the same runs. Between them they also took about 1.2 s off the marking.

| Change | Before | After |
| --- | --- | --- |
| A book of 512 bytes: marking | 1.9 to 2.5 | 1.2 to 1.6 |
| Prefetching from a table that is half moved: finding books, with the prefetch | 2.3 to 3.2 | 1.9 to 2.2 |
| A fold keeps each market's bytes, and not its 200 decoded ones | 1.6 to 1.7 | 0.6 to 0.7 |
| A stream's items are decoded into memory that is used again | 0.6 to 0.7 | 0.2 to 0.3 |
| A path within a site is checked for loss once a second, and not every 10 ms | 0.3 to 0.4 | 0.01 |
| A checkpoint is encoded in place, with its books prefetched | 0.4 to 0.6 | 0.2 to 0.3 |
| Unconfirmed frames lie in two blocks that take turns | 0.3 to 0.5 | 0.2 to 0.3 |
| A peer is found in a list of ids | 0.3 | 0.1 to 0.2 |
| An outbox uses up its room for records | 0.1 to 0.2 | 0.03 to 0.06 |
| The line passes over calm gates: on the small big day | About 0.4 | 0.2 |

The check for loss gains less on real machines. Behind the relay every path looks near, and there only those within a region are.
A few small allocations went too, in wall clocks, heartbeats, tokens' ids and the traces of slow calls. Each is below what these profiles can show.

## What we got wrong
- **A book had outgrown 512 bytes,** under a comment which said that it must not. Go marks larger objects one by one, and smaller ones a span at a time. It now fails to compile.
- **Nearly half of the peak's books were never prefetched.** A table moves its items a few at each change, and a shard's 16,667 markets stop just after a resize at 16,384. Only `Find` looked in the old cells.
- **The first blocks for frames still made garbage.** A block that was too small was used again for ever, and one that was freed whenever the peer had confirmed everything was freed at each heartbeat.

## What is left
The profile is flat. System calls are a fifth of it, and follow the number of frames and syncs. The rest was not built:

- Prefetching books is 5%. It is three dependent misses for each bet on each copy. A real prefetch instruction could hide perhaps half behind decoding, but needs assembly.
- A packet's payload and a slab are most of the garbage. Entries and strings point into them, so nobody knows when they are free.
- Raft's library makes a third of the allocations, and clones each proposal.
- The log's scrubber is 1%, at its fixed 16 MB a second.

Decide again if a book needs more than 512 bytes. Moving its draft out would free 144, and cost an owner one more miss.
