# Failovers doubled the wait to go home

**Mended.** A few seconds of faults could keep a shard from home for sixteen times the usual wait.

## How it showed
In seed 7106006506 of `792b22b`, a shard was not home ten seconds after its faults. Two owners had failed within three seconds. Each time its home won the election, and then stepped aside as slow.

## Cause
Each [return that fails](../going-home.md) doubles the wait. A short storm should have no time for many, since each must sit out the wait before it. But an election that
the node won counted as a return too, and those wait for nothing.

## Fix
If a node gets the shard before its wait is over and soon loses it again, the wait stays as it was (`core/shard/homecoming.go`). No longer wait would have prevented that.

## Test
`TestAShardThatComesBackBeforeItsWaitIsOverDoesNotDoubleIt`, and the story in `TestFailoversDoNotDoubleTheWaitToGoHome`.

## Cost
A node that has failed only after such elections is tried again sooner. So is one whose loss the next owner heard of late.
