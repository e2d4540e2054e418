# A backup or an export from before protocol 10 went on in a second ledger

**Mended.** It then held the start of one ledger and the rest of another, and said nothing. A reader that shows only its cursor [still does](an-old-cursor-crosses-ledgers.md).

## How it showed

By reading, when we tried to prove that nothing could be done for old cursors. It takes a second ledger of the same epochs, which no covered fault can start.

## Cause

An old cursor takes its first [fingerprints](a-cursor-crosses-ledgers.md) from whichever replica answers. Nobody looked at the records that the folder, the file or the schema already held.

## Fix

The first page whose cursor has fingerprints shows that protocol 10 is in force. Before that page is saved:

- A backup works out the fingerprints from its own last batch of each shard, and asks again with those.
- An export reads its newest record of each shard back from the file or from PostgreSQL, and asks that shard's owner for the same position. Both must have been decided in the same microsecond.

## Test

This comparison has since given way to [cursors on the chain](../cursors-on-the-chain.md), whose tests play the same stories. These were its own:
`TestABackupWithAnOldCursorGoesOnOnlyInTheLedgerThatItHolds`, `TestAnExportWithAnOldCursorGoesOnOnlyInTheLedgerThatItHolds`, and on a real PostgreSQL `TestASchemaWithAnOldCursorGoesOnOnlyInTheLedgerThatItHolds`.

## Cost

Once, after the upgrade, a backup reads its whole folder, and an export its whole file or the table's index. Unless it [follows](an-old-export-waits-for-one-shard.md), that export needs an owner for each shard of which it has records.
It is refused if one of those records has been changed by hand. No format has changed.
