# Disks that took over 1.2 s a sync stopped a shard for good

**Mended.** If no quick disk could own a shard, it took no bets, although every sync finished. Nothing was lost.

## How it showed
A tester of the core found it with real nodes, whose syncs were delayed by 1.3 s: in both regions, or in one while the other was dead. In 30 s there were up to 21 epochs and no bet.
With a region dead, one needed follower at 2.2 s put off the first bet for 16 s.

## Cause
A replica counted as stalled once a write had taken 1.2 s, whether or not another could do better. So each winner stepped down over its own grant, and was elected again.
Two more waits were too short for such a disk. A candidate stood again while a voter was still saving its vote. And after a power cut the winner's lease ran out, since voters accept no renewal until its grant is synced.

## Fix
- A disk counts as stalled after 1.2 s only if the other voters may have a majority that is vouched for, and that syncs in a second, or twice as quickly. Otherwise it gets four times as long (`group.hung`).
- A candidate waits for a vote that a very slow disk is saving, if that would elect it. At first it waited for 10 s or more if that vote was then lost, as a search of fresh seeds showed. It now allows two syncs of each disk.
- It waits for its own vote too, if that is behind an earlier write. A later tester showed that it did not, so that syncs of 2.9 to 4.4 s still elected for ever. The first bet now takes 13 to 27 s there.
- An election by everyone allows for an exhausted voter's slow disk too. A second tester showed that it did not, and so never ended.
- The winner of an election by everyone does not count the wait for its own grant against its lease. It decides nothing meanwhile.

These change only when a replica stands or steps down. The models let it do so at any time.

## Test
`TestSlowDisksTakeBetsIfNoQuickOneCan`, `TestACandidateWaitsForAVoteThatIsBeingSaved`, `TestACandidateWaitsForItsOwnVoteBehindAnEarlierWrite`, `TestACandidateStandsAgainAfterASlowVoteIsLost`, `TestAnElectionByEveryoneAllowsForAnExhaustedVotersSlowDisk`, `TestAHungOwnerGivesWayToDisksThatAreOnlySlow`, and the tester's cases. Their longest gaps are now 1.3 to 9.1 s.

## Cost
A hung owner is replaced as soon as before if the others are quick. If they need a disk that takes over a second, it stays for twice that disk's time, and 4.8 s at most.
A failover takes three or four syncs in a row, so it exceeds 10 s if they take much over 2 s. A disk that takes over 4.8 s a sync, or eight leases if that is more, still counts as stalled. Both are [still open](syncs-of-seconds-miss-the-limit.md).
