# `serve --check` passed a `data_dir` that `serve` refused

**Mended.** It misled only those who checked by hand.

## How it showed
An independent test of settings gave it a file, a link that led nowhere, and the folder of another program.

## Cause
The check left every failure to read the disk's identity to the start, which may repair that.

## Fix
It makes the same test of the contents as a start does, and looks for such a link.

## Test
`TestCheckAndOpenAgreeOnADataDirectory`.

## Cost
None.
