# A node hung on its log, and stayed ready

**Mended.** When nothing read a node's standard error it answered no bet, while `/readyz` said 200 and its metrics showed an owner for every shard.

## How it showed

A write to the log was held up, as a stuck journald would do, and the node then had an event to log.

## Cause

The node logged within its turn, straight to standard error. And its status was the last that it had published, however old.

## Fix

Lines go through a queue of 1 MiB, and beyond that are dropped and counted. A node that has begun no turn for 2 s, for any reason, is not ready and names no owner.

## Test

`TestNodesWhoseLogsAreNotReadTakeBets`, `TestALogThatIsNotReadHoldsNobodyUpAndCountsWhatItDrops`, `TestANodeThatTakesNoTurnsIsNotReadyAndHearsNoOwner`, `TestAStatusSaysSoWhileATurnHangs`.

## Cost

A node that is killed may lose the lines of its last moment.
