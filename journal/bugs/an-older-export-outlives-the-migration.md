# An older export went on writing after its schema was migrated

**Mended.** The ledger was right, and so were exports to files.

## How it showed
In [a rehearsed upgrade](../upgrading-from-f1015449.md), `f1015449`'s export followed the feed into PostgreSQL. The new export ran once beside it, migrated the schema, and found nothing to write. Then a payout of 60 was reversed.
The old export wrote that with the kind `15`, as money that left the escrow. `trial_balance` gave an escrow of -20 for one of 100, and called it balanced. `funds_balance` had 120 unexplained. No later export mended it.

## Cause
An export reads the schema's version only at its start. Afterwards it is stopped only by another's move of the cursor, and a migration moved none. The migration mends such rows, but runs once.

## Fix
A migration adds a space to the stored cursor, which the next write drops. An export of any build that was already running then counts as overtaken, and at its next start refuses the schema.

| Option | Why not |
| --- | --- |
| Compare the version in each write | A build that is already out does not |
| A constraint against kinds that are numbers | It costs something for each row, and misses the fields that an older export leaves out |

## Test
`TestAMigrationStopsAnExportThatIsStillRunning`. By hand, the real `f1015449` exits at its next write.

## Cost
Until that write, `feed_cursor.cursor` ends in spaces.
