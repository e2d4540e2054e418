# A salvage takes a read that failed for a sign of another history

**Mended.** It refused, and told the operator to give up bets that were on a sound copy.

## How it showed
Seed 63100000686 at `c3fea43c`. A node restarted after the salvage had stopped it, and so refused its reads. The salvage said that another node's copied volumes "have another history", and offered `--give-up`.

## Cause
To join a store, a backup or copied volumes to a log, a salvage asks whether that log has an entry with some hash. The answer was only yes or no, and a read that failed counted as no.

## Fix
Such a failure ends the run with the node's own error, and frees the nodes. An entry that has rotted still counts as agreeing.

## Test
`TestAReadThatFailsIsNoSignOfAnotherHistory`.

## Cost
None.
