# The export's migration waited for ever, and left two reasons as numbers

**Mended.** Nothing was lost.

## How it showed
An independent reading of the export. Tests then showed both.

## Cause
A migration lifts the limit on time, since it may read every row. Behind a long report it then tried for its locks every 2 s, with no end and no word. The widening of the key waited with no limit too.

An export of `f1015449` wrote `unknown_payout` and `already_reversed` as 23 and 24, and the migration named only 25.

## Fix
Either wait ends after 45 s, and the migration names the sessions that hold its tables. Version 10 of the schema names all three reasons, also where `88e2db18` has migrated already.

## Test
`TestAMigrationBehindALongReportEndsAndNamesIt` and `TestACorrectedResultBalancesAndOnlyUnsettledBetsAreOpen`. The limit on widening has none.

## Cost
The next export reads every row once, and `88e2db18` then refuses that schema.
