# Where a needed disk takes seconds to sync, a failover takes over 10 s

**A requirement.** It takes syncs of 2 s or more on a disk that every majority needs. At over 4.8 s the shard takes no bets until a disk is quicker. Nothing is lost.

## How it showed
In the simulator, while we mended [a tester's case of 1.3 s](slow-disks-elect-for-ever.md). At 4 s a sync, the first bet was answered after 12 s.
A tester then hung an owner beside syncs of 2 s, with real nodes. That cost 11 s, and up to 16 with a `lease` of 2 s, where it had cost 10 before that fix.
Another saw two such voters elect nobody at all. That is not arithmetic, and is [a bug of its own](a-slow-vote-looks-free.md).

## Cause
A failover takes three or four syncs in a row: the candidate's vote, the voters', and the grant with the first bet. And a disk that takes over 4.8 s counts as hung.

A slow voter that is behind adds more, and that part was our own doing: it is sent one append for each sync, and those start small. With syncs of 3.3 s, a busy shard had not begun to take bets 29 s after its election.
We traced that in the simulator, at 1,000 bets a second. One such sync leaves a voter over 64 entries behind, which begins a catch-up from a single entry. Its appends held 1, 22 and 183 entries, and each took a sync.
A neighbour with a slow disk is now spared that slow start, since no link between sites leads to it. In 2+2+1 the stall fell from 15 to 22 s to 11.9 s, which is under four syncs. A voter in another site still starts slowly.

That neighbour still started slowly in 5 of 64 timings. While it synced, each probe sent it the same 210 entries again, ten times over. Its throttle then came on, as for a narrow path.
A slow disk is now probed with an empty append, as a throttled follower is. None of 40 timings then missed.

## Fix
None. Each of those syncs must end before the next begins, so no rule could meet the 10 s at 4 s a sync. The limit of 4.8 s could be raised, but a shard would then wait as long for a disk that has really hung.

## Test
`TestAFailoverAmongDisksThatTakeSecondsKeepsTheLimit`, which is expected to fail, and `TestABusyShardNeedsFewSyncsOfASlowNeighbourToTakeBets`.

## Cost
None.
