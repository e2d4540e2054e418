# `resettle --void` took back the payouts of a file that was running

**Mended.** The file exited 0, and the market was neither paid nor void. `88e2db18` has this.

## How it showed
An independent test paused a file of payouts half-way, and ran `market resettle --void`. The file woke, paid the rest, and reported its whole total.

## Cause
That form of the command had its own code, which took no turn. Nor did `market reverse`.

## Fix
It is now a resettlement with no lines, and both take the market's turn. A run whose turn was taken by a mistaken `--stopped` checks its lines again before it reports them.

## Test
`TestNoCommandReversesThePayoutsOfAFileThatIsRunning` and `TestARunThatWasWronglyNamedAsStoppedDoesNotCallAReversedLinePaid`.

## Cost
`market reverse` writes two more records, and takes about six more round trips.
