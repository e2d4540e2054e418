# The documented wallet charged a double click twice

**Mended.** A wallet that followed the page on integrating took one bet's stake twice.

## How it showed

The page says to draw the request id when the slip is shown, so that two clicks are one bet. The ledger then had one bet of 1,000, and the wallet had taken 2,000.

## Cause

Its last step deleted the hold. The second click reserved again, got the first record, and took its liability. If the clicks overlapped, the second hold overwrote the first.
The examples hid that, since they drew a new id for each click.

## Fix

A settled hold is kept, and a key that has or had one is never reserved again. The page and both examples say so, and the examples take the slip's id from their caller.

## Test

`TestADoubleClickIsChargedOnce`. `TestGoWallet` and `TestTypeScriptWallet` click twice against a real cluster.

## Cost

A wallet keeps a row for each bet.
