# A new reader of the feed hears nothing while its node waits for a dead peer

**Open.** For a second it gets no heartbeat, and no record of any shard.

## How it showed

An independent check of recorded requests paused north-1, and moved a reader to another node of North at once. A reader that was already following there had no gap.

## Cause

A stream sends nothing until its whole fetch has ended. The fetch waits out its time for each node, even one that is by then known to be silent.

## Fix

None has been tried. The stream could send its heartbeat during a fetch.

## Test

`TestASilentPeerDoesNotSilenceANewStream`, which is expected to fail.

## Cost

A reader may take a sound node for dead. It misses no record.
