# If every disk is slow to search, shards move from one to the next

**Open.** Shards change owners several times, although no node does better. Bets that wait already wait longer. Nothing is lost.

## How it showed
A tester of [the fix for an owner that cannot search](an-owner-that-cannot-search-keeps-its-shard.md) saw more moves with every disk at 300 ms a read.
In the simulator, every search in 2+2+1 took 900 ms, under a load on a capped market that no node could keep up with. Each shard moved seven times in 90 s, and not in the next 30. The p99 of all bets was 39 s.
Without that fix none moved, and it was 22 s. With searches of 300 or 600 ms none moved either way.
Indexes that are stuck in turn, each for six seconds in seven, move a shard six to eight times in a minute.

## Cause
When all are slow, nothing should move. But only an owner searches for the bet that a cancel or a release names, or for a total that has [left memory](../tallies.md), so every other node looks well until it has had the shard.
A node that was stuck is doubted for 10 s (`doubtFor`, in `core/peers`), and then looks well again.
One slow disk is judged badly too. Its owner steps aside only after 3 s, and [not at all](capped-market-on-a-starved-owner.md#cause) if each search takes under 500 ms.

## Fix
None. To undo that fix would be worse: one slow disk then leaves bets undecided for as long as it lasts, while its neighbours are sound.
We built a doubt of 120 s in place of 10. It changed nothing: a shard moved six times with every search slow, and seven with indexes stuck in turn, as without it. So the end of the doubt is not what moves them in these tests.
It would also keep a shard on a stuck disk beside one that has been mended. A cure needs evidence that an idle node does not give, such as searches made only to time them. We did not build that.

## Test
`TestNoShardMovesIfEveryDisksSearchesCrawl` and `TestShardsDoNotChaseIndexesThatAreStuckInTurn` are expected to fail.
So is one case of `TestAnOwnerThatIsSlowToSearchItsIndexIsNoWorseThanADeadOne`. To force searches, it and the first leave room for only a few totals.

## Cost
None.
