# A backup with a key twice was called good

**Mended.** `backup --verify` passed a ledger in which one bet had been accepted twice.

## How it showed

A ledger with one key at two positions was backed up. Nothing that an operator can run said that anything was wrong.

## Cause

The check followed each market's positions, on which a wrong owner is consistent. It never compared keys.

## Fix

`--verify` sorts the keys' hashes, compares the keys behind any that repeat, and fails with their positions. A restore does not refuse such a backup: it may be the
only copy. Running nodes still do not look for a key twice.

## Test

`TestVerifyFindsAKeyThatWasDecidedTwice`.

## Cost

One more reading of the backup for each 67 million records, and up to 512 MiB of memory.
