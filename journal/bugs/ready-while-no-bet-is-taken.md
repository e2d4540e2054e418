# `/readyz` says 200 at a node that can get no bet answered

**Open.** It does so for as long as that lasts.

## How it showed

An independent test of monitoring killed North, and let the witness spend its budget. It was the same with `stand_in_after = "never"`.

## Cause

`reachesEnough` counts each shard whose owner is heard, even if that owner refuses every bet.

## Fix

None has been tried. Stock clients call only ready nodes, so a fix must leave them a way to read and to suspend.

## Test

`TestANodeThatCanGetNoBetAnsweredIsNotReady`, which is expected to fail.

## Cost

A monitor that watches only `/readyz` misses the stop.
