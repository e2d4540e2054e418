# `suspend --all` sent its marks to nodes that could not read them

**Mended.** During an upgrade from a build that speaks 8, `suspend --all` suspended every market and then failed.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed
north-1 was new, and the others ran `d509a2d`. The command asked north-1, and ended with `south-1 did not answer in time`. south-1 logged `dropped the rest of a packet`, twice a second.

## Cause
[Marks](running-reopen-undoes-suspend-all.md) were gated by protocol 8, which builds without them speak too.

## Fix
They need protocol 9. [The rule](../../CONTRIBUTING.md) now says which version a feature may share.

## Test
`TestTheMarkedMarketsTakeOnlyMarksAndOnlyOnceEveryNodeCan`.

## Cost
None.
