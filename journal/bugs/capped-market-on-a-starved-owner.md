# A hot capped market falls behind on a starved owner

**Open.** With 25,000 bets a second on a market with `maxLiability`, an owner that is short of CPU keeps them waiting for seconds, where a market with no cap would not.

## How it showed
A million accounts bet on one market for 32 s, and for the second half its owner was stopped for 20 ms of every 28. With the cap, p99 was 1.6 and 3.1 s. With none it was 0.15 and 0.12 s.
That is two runs each, on three cores of a busy machine.

On quiet cores the same owner keeps up: p99 was 179 and 183 ms on three, 246 on four and 156 on six, and the shard did not move.
Stopped for 20 ms of every 24, on four quiet cores, it does not: p99 was 1.7 s with the cap and 0.15 s with none, in one run each.

## Cause
A capped bet costs its owner about four times the CPU, and a read of the index for an account that has left the cache of totals. [The figures](../capped-markets.md#a-hot-capped-market-on-a-starved-owner).

Such an owner should count as slow at once, and does not. A node judges itself by its syncs, its turns and its links (`core/peers/speed.go`). Stops of 20 ms add about 35 ms to those,
where it takes 60. The time that bets wait for a search of the index is no part of it.
In the run with 1.7 s it found itself slow after about 2 s, by its syncs. With no shard it then looked well, got the shard back 6 s later, and lost it again.

## Fix
None but that cache, which is enough for fewer accounts.

To count that wait has not been tried. Followers make no such searches, so they would always look quicker, and a shard that is too hot for any node would move again and again.

## Test
`TestAnOwnerThatIsSlowToSearchItsIndexIsNoWorseThanADeadOne` holds up an owner's searches in the simulator, and its capped half is expected to fail.
`TestAHotCappedMarketOnAStarvedOwnerAtThePeak` runs only if `HOMEWARD_PEAK` gives a rate, since it judges speed. It has no mark, because it passes on a quiet machine.

## Cost
None yet.
