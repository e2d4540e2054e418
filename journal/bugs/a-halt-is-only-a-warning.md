# During a halt, the console shows the sign that bets go on

**Open.** Its words are right.

## How it showed

An independent test of monitoring saw the triangle in a browser, where the manual promises the octagon.

## Cause

The sign follows the gravest trouble's level, and a halt is a warning.

## Fix

None has been tried. Either a halt becomes an alarm, in `status` too, or the sign goes by whether bets are taken.

## Test

`TestAHaltIsNotShownAsIfBetsWentOn`, which is expected to fail.

## Cost

A glance at the console can miss a halt.
