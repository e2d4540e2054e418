# During a halt, the console shows the sign that bets go on

**Mended.** Its words were right.

## How it showed

An independent test of monitoring saw the triangle in a browser, where the manual promises the octagon.

## Cause

The sign follows the gravest trouble's level, and a halt is a warning.

## Fix

A halt is an alarm, in `status` too. So are funds that are on hold or cannot be reconciled, which also keep bets out until somebody acts.
A like contradiction went with it: "It is safe to restart one node" is not said if the loss of one would stop a shard.

## Test

`TestAHaltIsNotShownAsIfBetsWentOn` and `TestARestartThatWouldStopBetsIsNotCalledSafe`.

## Cost

A script that acts on `diagnosis.level` sees `alarm` during a halt that was meant.
