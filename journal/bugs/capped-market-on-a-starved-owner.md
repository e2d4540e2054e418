# A hot capped market fell behind on a starved owner

**Mended.** With 25,000 bets a second on a market with `maxLiability`, an owner that is short of CPU kept them waiting for seconds, where a market with no cap would not.

## How it showed
A million accounts bet on one market for 32 s, and for the second half its owner was stopped for 20 ms of every 28. With the cap, p99 was 1.6 and 3.1 s. With none it was 0.15 and 0.12 s.
That is two runs each, on three cores of a busy machine.

On quiet cores the same owner keeps up: p99 was 179 and 183 ms on three, 246 on four and 156 on six, and the shard did not move.
Stopped for 20 ms of every 24, on four quiet cores, it does not: p99 was 1.7 s with the cap and 0.15 s with none, in one run each.

## Cause
A capped bet cost its owner about four times the CPU, and a read of the index for an account that had left the cache of totals. [The figures](../capped-markets.md#a-hot-capped-market-on-a-starved-owner).

Such an owner should count as slow at once, and does not. A node judges itself by its syncs, its turns and its links (`core/peers/speed.go`). Stops of 20 ms add about 35 ms to those,
where it takes 60. The time that bets wait for a search of the index is no part of it, unless [one search runs for 3 s](a-stuck-owner-keeps-its-shard.md), or [each takes over 500 ms](an-owner-that-cannot-search-keeps-its-shard.md).
By reading, a disk whose searches are quicker than that, but too slow for the rate of bets, goes unnoticed in the same way.
In the run with 1.7 s it found itself slow after about 2 s, by its syncs. With no shard it then looked well, got the shard back 6 s later, and lost it again.

## Fix
[Every replica keeps the totals in a flat table](../tallies.md), so a capped bet needs no search, and a quarter of the CPU. That holds for up to 6 million accounts on a market.
Beyond that, slow searches are still [judged badly](shards-tour-disks-that-all-crawl.md).

We had first tried counting that wait as a part of the node's own delay. The simulator's test then passes, but the real owner is little better off. It was stopped for 20 ms of every 24, on four quiet cores, in two runs each.
With the change p99 was 0.47 and 1.0 s, and without it 0.83 and 1.4. The owner found itself slow up to a second sooner.

Either way it looks well as soon as it has no shard, gets the shard back, and keeps bets waiting for another two or three seconds. A cure must also keep the shard away, on evidence that an idle node does not give.
The change was not kept. By reading, it would also let a flood of old keys make a sound node give up its shards, and a shard that is too hot for any node would move again and again, since followers make no such searches.

## Test
`TestAnOwnerThatIsSlowToSearchItsIndexIsNoWorseThanADeadOne` holds up an owner's searches in the simulator. Its case with too little room for the totals is still expected to fail.
`TestAHotCappedMarketOnAStarvedOwnerAtThePeak` runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed.

## Cost
Up to 512 MiB of a node's memory.
