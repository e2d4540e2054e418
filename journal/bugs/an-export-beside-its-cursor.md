# An export's files could differ from what its cursor said

**Mended.** A full disk left records beyond the cursor, an early edit went unnoticed, and a line that was added to the halts was deleted.

## How it showed

Independent tests of exports found the first and the last. After a full disk, a new file that began `--after` the old one's cursor repeated records.
Beside those, the CSV wrote an id such as `-A1` bare, which a spreadsheet takes for a formula.

## Cause

Only the next run cut off a failed write. The bookmark covered the last 4 KiB. The file of halts had code of its own, which checked only its length.

## Fix

A failed write is cut off at once. The bookmark has a running CRC-32 of each file, which each run checks at its start. Halts are appended as records and entries are. In CSV, an id that begins with `-` gets an apostrophe first.

## Test

`TestAWriteThatRunsOutOfRoomLeavesNothingBeyondTheCursor`, `TestAnEditFarFromTheEndIsNoticed`, `TestEachHaltIsExportedOnceAndBesideTheRecords`, `TestTheHaltsOfAnEarlierReleaseCarryOn` and `TestAnIdIsNoFormulaInTheCSV`.

## Cost

Each run reads its files once. Text that another program adds after a kill in mid-write, within that write's length, is still cut off with it.
