# The first cursors of `export --from-now` pointed at the ledger's beginning

**Mended.** A reader that went on from one was refused for good, or got the history that it had asked to leave out. One that had finished no line had no cursor at all, and skipped records when it began again.

## How it showed
An independent test of pipes read a few lines of `export --follow --from-now --cursors` from a busy ledger, and went on from the last. There was no fault.

## Cause
The export takes the cursor of the present from a stream that does not follow, and counts on that having no records. But a stream fetches each shard once to prove its cursor, and sends whatever that finds, even beyond its end.

## Fix
A stream from now that does not follow ends with the cursor of the present. Its places come from the owners, and need no proof. That mends the exports of `88e2db18` too.

## Test
`TestAStreamFromNowThatDoesNotFollowGivesOnlyTheCursorOfThePresent`.

## Cost
None: such a stream saves a fetch.
