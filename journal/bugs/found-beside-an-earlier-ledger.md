# `found` began an empty ledger beside stores that held the old one

**Mended.** An accepted bet could then be accepted again, and neither ledger could be restored until receipts were removed by hand.

## How it showed
An independent test of what operators are told started every node without its disk. `status --json` gave the remedy `found`, which asked nothing.

## Cause
Both looked only at the disks.

## Fix
`found` lists both stores through every node, and refuses if either has a ledger of this cluster. If `cluster.json` has had a generation's token, a store that is empty or cannot be read stops it too, and `status` advises a restore.
At first an empty one passed. An independent test of restores showed that a mount point with nothing mounted looks just so.
A file straight from `init` at first got only a warning for a store that could not be read. [That was wrong](the-operators-files-disarm-found-and-restore.md).

## Test
`TestNoLedgerIsFoundedBesideAStoreThatMayHoldOne`.

## Cost
A store that hangs delays `found` by 10 s.
