# Overload

## The problem

Offered more than it could take, the first version did less: on four cores, at six times its capacity, it decided a third
to two thirds of that capacity, and changed owners 260 times in ten seconds. We found four causes, one after another.

1. **The queue was not where the bound was.** Taking a call is cheap, so the node's inbox never filled. Calls piled up
   behind it, at the replica, waiting for an owner on another node. After two seconds they timed out, their work wasted.
2. **Waiting calls were forwarded again** every half second in case they were lost, to an owner that was only slow.
3. **Turns grew without limit**, to a quarter of a second, so leases ran out. And a shard without an owner holds its calls,
   so losing the lease let even more in.
4. **Small batches.** A node short of cores still took a turn for every event. See [batching](batching.md).

## What we do

- **A window at the entrance** (`internal/shard/congestion.go`). If a replica's oldest call is 250 ms old although the owner
  is alive, it holds only as many as it answered in the last 250 ms. That needs no knowledge of where the bottleneck is. A
  silent owner does not bring the window on, so a failover is waited out. The node reads the window without the loop's
  help, and refuses on the gateway's goroutine.
- **Queues by kind and by shard** (`internal/node/admission.go`). Suspensions and resolves go first, and have room of their
  own. Shards take turns, so a hot market overflows only its own queue. Pages of reads have a thin slice.
- **A time limit on each kind of work in a turn**, so renewals wait for at most their sum.
- The SDK spends a budget on retries, and hedges later when its hedges keep losing. See [the client](client-under-stress.md).

A fixed bound on waiting calls was the alternative. To ride out a failover on the hot market it must be above 25,000, and
that many is seconds of queue for a slow shard. We did not build it beyond the first version, which had only such bounds.

We also chose not to have the SDK shed load by itself. It would flatter the test, and protect nobody from other clients.

## Measured

`homeward drill overload`, three times the capacity for 10 s, on a quiet 32-core VM with all seven nodes confined to a few
cores. These runs had everything above but the time limits.

| Cores for all nodes | Capacity, bets/s | Decided under overload | Changes of owner |
| --- | ---: | ---: | ---: |
| 4 | 118,848 | 91,918 (77%) | 25 |
| 2 | 56,444 | 39,493 (70%) | 73 |

The full experiment, a surge of 30 s on the present code, has no audited result yet.

## What is still weak

A refusal is not free: the bet must be read, checked and answered. At three times the capacity, two bets are refused for
each that is decided, on the same cores. And leases still lapse when seven nodes fight over two cores.
