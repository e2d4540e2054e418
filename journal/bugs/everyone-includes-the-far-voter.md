# An election by everyone did not wait for a far voter

**Mended.** With South 800 ms from both other sites, a restart of North and the witness stopped shards for 11 to 12 s. Nothing was lost.

## How it showed
A tester of [a neighbouring fix](a-restarted-voter-hides-the-distance.md) found it with real nodes in 1+1+1, in 7 restarts of 9.

## Cause
A campaign allowed for the distance to the nearest majority. But no majority was vouched for, so it needed South's vote. The near two stood again before that came, and spoiled every campaign.

## Fix
While no majority is vouched for, a campaign allows for the farthest voter that is in touch (`distanceToElect`). It changes no rule of voting.

## Test
`TestAnElectionByEveryoneWaitsForTheFarthestVoter`. Of 120 such restarts in the simulator, nine took over 9 s before, and none does now.

## Cost
Beside a late voter, such a campaign is tried again up to 2 s later.
