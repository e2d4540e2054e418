# Even owners, and moving a shard

**Stands.** After each add or drain under protocol 14, a site's owners are levelled, and so are the nodes that would own the other home's shards.
With six shards, a seventh node used to own three and an eighth left five with none. Now no node owns more than its share, rounded up, from 1 to 30 nodes.
The price is that placement keeps its old rule too, for the steps that clusters have already taken.

## The problem

A new node took its share of each role, and then any slots at all until the totals were even. That last pass went in the order of the table, where owners' slots come first.
Once there were more nodes than shards, no role had a share to give, so the newcomer's whole load was owners' slots.
A drain could do it too: the heir of a slot must not be a voter already, and the least busy owner often was.

## Options

| Option | Outcome |
| --- | --- |
| Sort the last pass by falling rank | Two lines, and it mends growth. It does nothing for drains |
| Level once, after all steps (not built) | Successive arrangements would be levelled independently, so a shard could be copied between two old nodes |
| **Followers' slots first, and level after each step** | Built. Levelling prefers a node that has a copy, and then only two ranks change places. In the test of growth to 30 nodes, nothing is ever copied but to the newcomer |
| Balance by load (not built) | Big matches are on the fixture list, a copy may be 130 GB, and a balancer would fight going home |

A node that joined and was drained leaves no step, so a flag on steps could not mend a region that only shrinks. `Order.EvenFrom` stays with the node whatever becomes of it,
and the least of a site's marks where its even steps begin. A repeated `node add` sets none.

`shard move` is a pin in the registry, applied last. It needs nothing new of replicas: they already follow the ranks, by hand-overs and swaps of voters.
A pin in the other region was left out, since an owner there counts as away from home. `market name` only tries suffixes, and needs no change to the protocol.

## When to decide again

If regions often have more nodes than shards. Some then own nothing, and only more shards would help.
