# A local read went to a replica that had left

**Mended.** For up to a lease after a swap, a node could answer a local read from the replica that had just left, and so show less than it had already shown.

## How it showed

Seed 270105006052 of `d509a2d`. South-2 had just woken from a pause, and counted as slow. It acknowledged a bet, and then passed a local read to south-1, which the shard had left just before that bet.
The answer was a true prefix and stated its position, as promised. But the referee requires that a cluster at rest shows every record, and so it should.

## Cause

A replica that has left gets no more entries, but says that it follows the owner until its promise runs out. Routes preferred a quick node to a slow one, before asking whether the shard was to stay there.

## Fix

Local reads prefer a replica that placement wants, even a slow one.

## Test

`TestRoutes`, and that seed.

## Cost

During a drain, a local read may wait for a slow node although the draining one could still answer.
