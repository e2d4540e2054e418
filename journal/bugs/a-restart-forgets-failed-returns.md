# After a restart, an owner gave a shard back to a node that kept turning slow

**Mended.** The shard moved six times where two would do.

## How it showed

The matrix's cell `2+2+1/bursty-disk@north-1/restarted@north-2` was a known miss. The same cell of 2+2+3 had passed by luck: it missed with three dice of four, once a change had redrawn it.

## Cause

Each failed return doubles the wait for the next, but the count is kept in memory. North-2 restarted, and began again from the shortest wait.

## Fix

A replica that does not know how placement's first choice lost the shard, and sees it turn slow anew, assumes one failed return. Both cells then pass with four dice of four, and the known miss is gone.

## Test

`TestARestartBesideABurstyDiskRepeatsNoFailedReturn`.

## Cost

Such a shard goes home after 6 s, and not 3.
