# `verify` passed a receipt that had been replaced by another node's

**Mended.** No restore was wrong for it.

## How it showed
[An attack on the archive](../attacking-the-archive.md).

## Cause
A receipt did not name its writer.

## Fix
It does. One that is removed beside its twin leaves no trace, and now costs no entry, since files are followed beyond every receipt.

## Test
`TestAnotherNodesReceiptIsFound`.

## Cost
One field, which older builds ignore.
