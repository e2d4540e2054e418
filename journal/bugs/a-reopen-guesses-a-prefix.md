# A reopen of one prefix ended an older command's suspension of another

**Mended.** A market took bets while its competition was meant to be suspended.

## How it showed

An independent test of upgrades suspended `north.cup.` with the command of `2920495c`. With the same token, the new command suspended and reopened `north.cup.final.`, and a bet was accepted.

## Cause

Older commands and other clients record no prefix, and `reopen --prefix` took all their blanket suspensions for its own.

## Fix

If it finds both sorts, it lists them and changes nothing. To end only its own would not do, since a retry would then end the others.
With none of its own it still ends them, as [the manual](../../docs/trading.md) says.

The first fix passed over a suspension from before the upgrade, which names no token. An independent test got a bet past one.

## Test

`TestAReopenByPrefixDoesNotGuessThePrefixOfAnotherClientsSuspension` and `TestAReopenByPrefixDoesNotGuessThePrefixOfASuspensionFromBeforeTheUpgrade`.

## Cost

Such a reopen needs `--suspension`.
