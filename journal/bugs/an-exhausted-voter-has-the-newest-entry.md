# After a power cut, a shard waits for room if an exhausted disk alone has its newest entry

**Open.** Every node is up, and the others have room, but the shard has no owner. Nothing is lost. `status` names the disk, and the shard goes on once that has room.

## How it showed
It was found by reading [the fix for an exhausted voter](an-exhausted-voter-blocks-the-election.md), and then played in the simulator.
An owner logged a bet that reached nobody else. Every node lost power, and the owner's disk was filled before they started again.

## Cause
With no safe majority, an election needs every voter that is not given up. The exhausted one votes for no shorter log than its own, and does not stand, since a winner must write.

## Fix
None. Make room on that disk. We built neither of these:

- Let it vote for a shorter log. It cannot tell that its entry was never acknowledged: the other copy may be on a disk that has gone back unnoticed. With `NO_EXHAUSTED_LOG`, [the model](../../model/README.md) loses a bet that way.
- Let it stand, and lead just long enough to pass its log on. Each attempt writes entries into the last of its reserve, and a disk with no room at all stops its node for every shard.

## Test
`TestAnExhaustedVoterWithTheNewestEntryLetsTheOthersElect` is expected to fail. It first checks that `status` asks for room, and that room is enough.

## Cost
None.
