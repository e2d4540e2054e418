# A reopen of one prefix ended an older command's suspension of another

**Mended.** A market took bets while its competition was meant to be suspended.

## How it showed

An independent test of upgrades suspended `north.cup.` with the command of `2920495c`. With the same token, the new command suspended and reopened `north.cup.final.`, and a bet was accepted.

## Cause

Older commands and other clients record no prefix, and `reopen --prefix` took all their blanket suspensions for its own.

## Fix

It ends only suspensions that record its own prefix. If it finds one that records none, it lists them, changes nothing, and says how to end each.
Until protocol 13 is in force a market has one status, and a reopen ends that, as it always did.

Two earlier fixes refused only beside a suspension of its own, and the first passed over one from before the upgrade, which names no token. Independent tests got a bet past both.

## Test

`TestAReopenByPrefixDoesNotGuessThePrefixOfAnotherClientsSuspension` and `TestAReopenByPrefixDoesNotGuessThePrefixOfASuspensionFromBeforeTheUpgrade`.

## Cost

Such a reopen needs `--suspension`. A suspension from before the upgrade has no id, and needs `--blanket` or its version.
