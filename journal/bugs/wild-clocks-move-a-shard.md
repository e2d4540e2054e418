# Beside two wild clocks, a shard changes owners again and again

**Mended.** A shard had six elections in 11 s, where the simulator allows five, and went for about 2 s without an owner in a region.

## How it showed

In one fresh seed of about 100,000, with three witnesses and a lease of 200 ms, the clocks of one node in each region went wrong for good.

## Cause

Those clocks ran ten times too fast, so each found a round trip of 50 ms to be 450 ms late, and said that its links were slow. A node believes that of a neighbour, since they share their links.
So the sound nodes stepped aside too, with delays of 6 ms, and only witnesses were left to stand.

## Fix

A neighbour whose clock runs at the wrong rate is not believed. The seed, 1799415344396 at `de3b2197`, went from seven elections to three. Going by its wall clock being outvoted changed nothing.

## Test

`TestAWildClockIsNotBelievedAboutTheLinks`. `TestAShardRestsBesideTwoWildClocks` used to replay the seed, which eight more bytes in one entry were enough to deal differently. It now plays the two clocks itself, and passes without the fix too.
