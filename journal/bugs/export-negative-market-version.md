# The export made a huge version negative

**Mended.** A rejected change that had named version 18446744073709551615 was exported as -1, in CSV and in PostgreSQL.

## How it showed

`market suspend north.final --market-version 18446744073709551615` was rejected and recorded. JSON showed that number, and CSV did not.

## Cause

A change could name any unsigned 64-bit version, and the export converted it to a signed one.

## Fix

A change that names 2^63 or more is invalid. Those already recorded are exported unsigned, and a new schema's column is `numeric(20)`.
An existing schema keeps its `bigint`, since to change it would rewrite the whole table: there such an old record still shows its version less 2^64.

## Test

`TestAHugeMarketVersionIsExportedAsItWasNamed`, `TestAHugeMarketVersionIsStoredAsItWasNamed`, and a case of `TestBadRequestsNeverReachTheBackend`.

## Cost

A retry of such an old change gets `invalid_argument`, and not its rejection.
