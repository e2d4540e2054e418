# After a failover, padding and a needless election kept a thin link to the witness full

**Mended.** With North dead and the witness behind 1 Mbit/s, the shards that moved took no bets for 11 to 21 s, in about half of the runs. Nothing was lost. [Other causes remain](pairs-miss-the-limits.md).

## How it showed
The outside check found it, in the scenario `thinner-link-completes-the-majority`. The simulator has no transport, and so no padding.

## Cause
- A node sends the witness 200 KB of [padding](../failover.md) when its live channel gets busy after 2 s of quiet. On that link the padding itself makes the channel quiet, so it could be sent again and again.
- A new owner's grant goes on the bulk channel, where the view sees no queue. After 4.8 s it stepped down, often just before the grant arrived. The next grant queued behind all the bets that it had taken.

## Fix
A node sends a witness padding at most once a minute. An owner that does not serve yet waits three times as long, if its appends are still on their way to a witness that answers.

## Test
`TestAThinLinkIsNotFilledWithPaddingAgainAndAgain` and `TestANewOwnerKeepsItsEpochWhileItsGrantQueuesForTheWitness`. Each fix alone left the scenario failing in 2 runs of 9.

## Cost
A second failover within a minute finds the bulk channel cold, which can cost the shards that move a few round trips. If that channel alone is dead, a new owner that cannot be done without steps down after 14 s, and not 5.
