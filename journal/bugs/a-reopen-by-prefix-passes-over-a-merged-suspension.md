# `reopen --prefix` exited 0 and left a suspension that had been merged

**Mended.** The market stayed shut.

## How it showed
An independent test of stops suspended a match, and then some of its markets eight times more. The match's reopen succeeded with those still suspended.

## Cause
The last check looked for the suspension's own id or prefix, which a merged one may have lost. Where it did fail, the command advised a repeat, which cannot help.

## Fix
A reopen that cannot tell whether a merged suspension has its own fails with `ErrMerged`. The command prints what it changed, and what is left.

## Test
`TestAReopenByPrefixFailsIfItsSuspensionWasMergedOnOneMarket`.

## Cost
It also fails if the merged suspension has only those of other prefixes, since the market does not record that.
