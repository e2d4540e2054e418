# The export made a huge version negative

**Mended.** A rejected change that had named version 18446744073709551615 was exported as -1, in CSV and in PostgreSQL.

## How it showed

`market suspend north.final --market-version 18446744073709551615` was rejected and recorded. JSON showed that number, and CSV did not.

## Cause

A change could name any unsigned 64-bit version, and the export converted it to a signed one.

## Fix

A new change that names 2^63 or more is invalid. At first a retry of an old one was too, although a retry must get its record: the gateway now looks for the key first.
Those already recorded are exported unsigned, and a new schema's column is `numeric(20)`.
An existing schema keeps its `bigint`, since to change it would rewrite the whole table: there such an old record still shows its version less 2^64.
This mends it, when you can spare the time:

```sql
ALTER TABLE homeward.records ALTER market_version TYPE numeric(20)
    USING CASE WHEN market_version < 0 THEN market_version + 18446744073709551616 ELSE market_version END;
```

## Test

`TestAHugeMarketVersionIsExportedAsItWasNamed`, `TestAHugeMarketVersionIsStoredAsItWasNamed`, and `TestAHugeMarketVersionIsRefusedUnlessItsKeyHasARecord`.

## Cost

Protocol version 8, in which a node can ask for the record of a change. Until that is in force, such a change is recorded as it always was.
