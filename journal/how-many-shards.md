# How many shards

2027-01-08. This stands.

- **Decision:** a new cluster gets two shards for each node of a region, and at least 6 for each home. It had 24.
- **The number:** with everything that a node's shards can share already shared, the peak costs 58 CPU seconds a million bets with 6, and 76 with 24.
- **Price:** at most six nodes of a region can own shards, unless `init` is told of more. A sixth of a home's markets share the hot market's shard, where a 24th did.

## The problem
At the peak each of 48 shards has about three bets in [a beat](the-beat.md). For those it makes an entry, three appends, four acknowledgements and a notice, and steps Raft a dozen times.
So the cost follows the shards, and not the bets.

## The options
- **Keep 24, and have them share.** Built: `eff222bf` is that design with the old default. A node's shards seal together. Their appends, acknowledgements and renewals travel in one frame
  for each peer, and their writes take one sync. A shard with no bets makes no entry.
- **Fewer shards,** on the same code: `9ba1c03d`.

`homeward drill peak --duration 5s --markets 20000 --shards N`, three audited runs each, in turn, on an idle VM of 32 cores. The beat was then 4.65 ms, and the gateway was still net/http's.

| Shards for each home | CPU s a million bets | p50, ms | p99.9, ms | Writes to sockets and files, a second |
| --- | --- | --- | --- | ---: |
| 24, at `ccb1f64` | 74, 65, 66 | 47.9, 47.3, 47.2 | 60, 57, 56 | 23,500 |
| 24 | 75, 76, 83 | 43.4, 43.5, 43.8 | 53, 54, 55 | 22,000 |
| **6** | 57, 58, 58 | 42.8, 42.8, 42.8 | 49, 50, 51 | 21,900 |
| 3 | 51, 51, 49 | 42.6, 42.6, 42.5 | 50, 52, 50 | 19,500 |

Sharing works for what the kernel does: 24 shards make no more system calls or context switches than 6. What remains is about 140 µs for each entry, over its five replicas, and it has no peak.
In a profile with 24, taking appends is 4.5% of the CPU, acknowledgements 3.7%, proposing 3.1%, ticks 2.6%, decoding 2.5% and renewals 1.6%.

One message for all of a node's acknowledgements, or one renewal for all its leases, was not built. By that profile they could save a tenth at most, since each shard's log must still take each entry.
A shared renewal would also change what a lease means.

Three shards are cheaper still. But a fourth node would then own nothing, and a dead node's markets would all move to one other. With six they spread over both, and a region can double.

## What it means for a cluster that exists
It keeps its 24, and gets a beat of 6.07 ms in place of 3.64. In one run on 6,000 markets that gave a median of 44.3 ms on 56 CPU seconds a million,
where 6 shards had given 41.8 on 53, on another VM. So a longer beat buys back most of the CPU, and what fewer shards really gain is 2.5 ms.

## When to decide again
If shards can ever be split, start with one for each node.
