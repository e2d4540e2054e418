# What a node remembers of its peers

**Partly replaced.** The lists of boots gave way to [an order of boots](an-order-of-boots.md). The rest stands.

- **Decision:** a node saves its peers' marks and the order of their boots, and a replica saves the commits that it hears of.
- **What settled it:** three losses in `recover` and one fork, in each of which a surviving node had seen enough to prevent it.
- **Price:** one small file is replaced every 5 s on a busy node.

The bugs are [forgotten evidence](bugs/evidence-of-a-commit-is-forgotten.md) and [a replaced machine](bugs/a-replaced-machine-comes-back.md).

## Evidence of a commit

| Option | Built | Outcome |
| --- | --- | --- |
| Raise the floor on any word of a commit | Yes | Kept. It needs no new field, message or rule of voting. It cannot help a node that was down when the entry was written |
| Save the marks often | Yes | Kept, for that node |
| Save the floor at once, always | No | In a failover it would put a second write ahead of the vote. A replica that is vouched for waits for its vote to save it, or for one `stallTimeout` |
| Have `recover` refuse whenever a disk is empty | Earlier | [Dropped](bugs/an-old-file-recovers-former-voters.md): operators would override it every time |

## Two copies of a node

| Option | Built | Outcome |
| --- | --- | --- |
| Refuse an earlier disk for good | No | It misses a cloned machine, and refuses the true disk of a node that was once started without its mount |
| Order boots by the entries that vouch for them | No | It would need no assumption about who has met whom. But a grant names no boots, and a witness skips entries, so it changes the log, the state and the reports |
| Order boots by one heartbeat that confirms a new frame | No | A dead boot's late heartbeat can confirm a stamp of the receiver's previous boot. The living process would then be refused |
| Order boots by an exchange: the peer confirms a frame that was sent after it was first heard | Yes | Replaced |
| One list of ended boots for each node | Yes | Dropped. Whatever fills it pushes out a machine that may still run |
| Lists that cannot push each other out | Yes | Replaced |
| A list with no bound | No | A node that crashes every second would add 700 KB a day to a file that is replaced every 5 s |
| Have peers deal each boot a rising number | No | One number would replace the lists. But two boots that meet different peers can get the same, so it needs a majority, and so the log |

The first build also dropped what a refused process had passed on for others. Those frames are sound, so they are taken.

The file is written by a task with dice of its own in the simulator. One more draw from the common dice would have dealt every cell of [the matrix](matrix.md) afresh.

Decide again if a fork is ever seen through a node that vouched for a replacement without having met it. Ordering boots by the log would end that.
