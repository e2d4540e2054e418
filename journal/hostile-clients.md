# Hostile clients

2027-01-04. This stands, but missed [what the libraries allocate](real-memory.md).

- **Decision:** the memory that a client holds is charged to its token, which may hold only in proportion to what it leaves free. Callers without a token share a pool that evicts.
- **The number:** three attacks took a node to between 6 and 8 GiB. It now grows by at most 140 MiB in those, and by at most 400 MiB in sixteen others.
- **Price:** 2 to 3% more CPU, for one more copy of each message. The charges are estimates, and must be kept true as the code changes.

## The problem
These figures are from the review of `0ee9350`. One connection with no token asked for `/metrics` 8,000 times, read nothing, and took a node
to 6 GiB, which cost it every shard. A `read` token turned 10 MB into 8 GiB, by sending compressed reads with huge market names: each
unread error kept its whole name alive. And messages that lacked their last byte held 8 GiB for ever.

The gateway bounded counts (of streams, calls and unread answers), and assumed that each was small. Its tests counted the same things, so
they agreed with it. None looked at the heap. The bounds were also for the whole node, so whoever reached one kept everyone else out.

Looking for relatives, we found these, and saw each in the old code's heap:

- Connect takes a buffer from its pool *before* it waits for a message. A stream that sent one large message, and then nothing, held megabytes.
- A single `ReadMarket` of 1,000 records counted as one call, and as none while its answer lay unread.
- Each stream could keep 8,192 refusals, and there could be 4,096 streams.
- An error for an unknown JSON field quoted all of its name.
- 32 KiB of tiny HTTP/1.1 headers become about 250 KiB in a map, while the client withholds the last line.

## What we built
**Only one part waits for the client.** An *exchange* stands between `net/http` and every handler, as a buffering proxy would. A handler
reads only messages that have arrived whole, and writes into a buffer. So the exchange knows what is held during each wait, and every wait
within a message has a deadline. Buffers come from pools with size classes, so a small request cannot pin a large buffer. A compressed
message is first inflated into nothing, to learn its size.

**A token may hold only as much as it leaves free,** times a ratio. Network switches share their buffers this way (Choudhury and Hahne,
1998). One token alone gets half of the budget, and there is always room for another. Lower ratios for idle connections, reads and bets
keep room for resolves, suspensions and refusals. This replaced five separate counts.

**Callers without a token are evicted, not refused.** Every honest client is anonymous for its first round trip, so a full pool that
refused would lock everyone out. It closes the connection with the most bytes times age, out of a sample of 256.

**Scrapes that overlap share one rendering,** and there are at most 20 renderings a second. `/metrics` is now always plain text.

We considered these, and did not build them:

- *A fixed quota for each token* needs configuring, and is either too small for the one wallet that sends everything or too large for ten.
- *Smaller messages and counts* only move the product: 4,096 streams of even 256 KiB are 1 GiB.
- *Waiting for memory* instead of refusing would be a second queue in front of the node, and the waiters would hold memory too.
- *Charging each HTTP/2 connection its 1 MiB window* would allow a token only 200 of them. The window fills only while nobody reads a body,
  so it is charged then: for a paused stream, for reflection, and while an unknown token is checked.

## Measured
Each row is one run against one node, with a token of its own where it needs one. Another client placed bets meanwhile, on a machine that
was busy with other work. Growth is in resident memory.

| Attack | Growth, MiB | The other client's slowest bet, ms |
| --- | ---: | ---: |
| 8,000 unread scrapes | 107 | 49 |
| Unread errors for huge names | 140 | 88 |
| 3 GiB of half-sent messages | 93 | 122 |
| 30,000 unread health checks; 20,000 calls with a wrong token | 131; 121 | 209; 98 |
| 20,000 unread views of the console; 4,000 streams of reflection | 264; 5 | 75; 60 |
| 20,000 unread pages, a call each; 30,000 small reads | 335; 321 | 348; 160 |
| 2,000 streams of unread pages; of unread refusals; of the feed | 135; 212; 11 | 62; 81; 58 |
| 8,000 idle streams; 500 that are idle after 4 MiB | 157; 213 | 74; 64 |
| 4,000 compressed bodies of 4 MiB | 287 | 105 |
| 19,000 connections with unfinished headers; with half a body | 271; 368 | 52; 59 |
| 19,000 idle connections, in HTTP/2 without a token; in HTTP/1.1 with one | 227; 400 | 47; 213 |

`TestAHostileClientHoldsLittleAndKeepsNobodyOut` runs nine such attacks with small budgets, and measures the real heap. Each fails on the old code.

Honest load was timed alternately, on an otherwise idle machine with 32 cores. Figures are medians, before and after. For JSON, neither side has
[the HTTP shortcut](http-shortcut.md).

| `homeward drill peak` | Runs | p50, ms | p99.9, ms | The nodes' CPU, s | Most charged on one node |
| --- | ---: | ---: | ---: | ---: | ---: |
| `--copies 1 --rate 500000 --hot-rate 25000 --duration 12s` | 3 | 58.9, 59.0 | 93, 108 | 75.9, 77.7 | 21 MiB |
| `--protocol json --duration 15s` | 4 | 43.2, 43.1 | 75, 80 | 204, 209 | 35 MiB |

Both medians of p99.9 lie within the range of the runs before. The last column was sampled once a second, in three runs of each load, which
refused no bet. A token's bets are first refused at 329 MiB.

## What we got wrong
- We first charged a message four times its size. Compressed JSON then grew a node by 503 MiB, so it is eight.
- A token's share shrinks when others get busy. At first that could cut it off while its answers were being written. An answer that is
  smaller than what its call has already paid now always goes.
- `homeward dev` puts a relay in front of each client port. Through it, 16,000 connections kept the other client out, though the same attacks on the
  node's own port did not. The relay has no bounds, and needs two file descriptors for each connection. The connections in the table went past it.

## What is not bounded
- CPU. A flood of pages or of TLS handshakes takes cores from bets, and shows in the 348 ms above.
- The kernel's socket buffers, but by its own limits.
- Many hostile tokens together can take nearly all of the 768 MiB. Revoke them.
- `net/http` sends an HTTP/2 response's last frame after the handler has returned, where nothing is charged. A client that stops reading its
  socket at just that moment holds those goroutines for up to 10 s.
- The budgets are constants, sized for a node with a few GiB. There is no setting for them yet.
- A shard's queues do not know tokens. With 250,000 resolves in flight from one token, none of another's 94 bets and 3 of its 23 suspensions
  got in. Resolves now have a bounded queue, and all suspensions get in. Bets got in 75 times of 99 over two runs on a busy machine. A flood of
  bets still has most of another token's bets refused (50 of 64), and 240 long pages in flight delay another's small page by 2 s.
  Tokens now [take turns at the disk](bugs/pages-share-one-queue.md).
