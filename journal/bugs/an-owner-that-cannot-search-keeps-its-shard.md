# An owner that could not search its index kept its shard

**Mended.** Bets on a capped market stayed undecided for as long as their owner's searches were too slow, or met damage that it could not mend. Nothing was lost.

## How it showed
A tester of [the fix for a stuck owner](a-stuck-owner-keeps-its-shard.md) had each read of one owner's index take 600 ms, in 2+2+1 at 10 bets a second.
In 40 s, 96 of 278 bets were never decided. The shard did not move, and `status` said that all was well. With the node killed instead, no bet waited for over 0.2 s.

The second case was found by reading. The owner's index has bad pages, its disk is not full but has no room to rebuild the file, and some other node is down.

## Cause
A call expires after 2 s, but a disk was stuck only once one job had run for 3 s. A search that ended between the two, or sooner after a wait in the queue, was thrown away. The retry searched again, and nothing was held against the node.

A node with no room for a rebuild must restart, and that waits until every node is up. Meanwhile it refused each bet whose account had its total on a bad page. Only the owner can decide those, so no other node was of use.

## Fix
Both now count as a stuck disk, so the node steps aside if another is fit to take over.

A search is late once it has itself run for 500 ms. The disk is stuck while one is late, if there have been late ones for 2.5 s with no gap of 2 s (`core/node/jobs.go`).
Load must not count, so the wait in the queue is left out. So are batches of searches, pages, and the refill of a large filter. On a slow disk, batches soon shrink to one search.

With no shard the node looks well, and gets the shard back. So for two minutes after the last late search, one more is proof enough.

## Test
`TestBetsAreDecidedThoughAnOwnersSearchesCrawl` in the simulator, `TestSearchesThatCrawlAreToldFromLoad` and `TestAnOwnerThatCannotMendItsIndexHandsOver`.
In the tester's case every bet is now decided, with reads of 600, 1,200 and 2,500 ms. The longest took 1.8 s.
With 120,000 bets a second on one capped market, several times what its four cores could take, the shard did not move.

## Cost
The shard still comes back to a disk that crawls, at growing intervals, and each time some bets wait for a second or two. Between those times `status` shows nothing.
If every disk crawls, the shards [move for nothing](shards-tour-disks-that-all-crawl.md). Searches of under 500 ms are still [not counted](capped-market-on-a-starved-owner.md).

A node that has no room to mend its index is not ready until it has room or may restart, even if no call needs the bad page. It shows as a disk that takes 500 ms a sync.
