# A witness was elected again and again, since only slow nodes got its log

**Mended.** A shard took no bets for 12 s. Nothing was lost.

## How it showed
The outside check paused South for 2.5 s, in 2+2+3 with the regions 600 ms apart and the witness 150 ms from each. A key was in doubt for 12.1 s.
We played that in the simulator, part of the way through [other changes of timing](a-narrow-path-is-flooded.md), and one seed of four waited for 12.3 s. Without those changes none of 24 did. So we cannot be sure that the real run had this cause.

## Cause
North stepped aside for its links, and a witness was elected to pass its log on. It stepped down after 300 ms, because North had that log. South was throttled, and lacked the last two entries.
North left the election to the others, and South could not win it. So the witness won again, and added two more entries: ten times in the part that we read.

South was also kept waiting for three round trips. Its throttle awaited an answer to the epoch's first probe, whose refusal is ignored.

## Fix
A witness leads for up to 3 s while only slow replicas have its log, and one that is well nearly has. A throttle does not wait for a probe that a vote has shown will be refused.
None of 16 seeds then waited for over a second.

## Test
`TestAWitnessThatLeadsPassesTheShardOn`.

## Cost
Up to 3 s more without an owner, if the replica that is well never gets the log.
