# `status` goes on advising a salvage, to the simulator's operator

**Mended.** The loop was the simulator's. Tracing it showed one piece of wrong advice that was not.

## How it showed
In seed 53300173 at `f1015449`, the operator salvaged ten times, and `status` still advised another. The only log that was left had rotted in one shard.

## Cause
`homeward salvage` ends by permitting the first elections without the nodes that it gave up. The simulator's operator left that out. Usually `status` then advises a recovery, which hid the omission.
But `recover` refuses while any shard is damaged, so here it advised a salvage, and the sound shard never started.

In the script of this story, `status` sometimes blamed rot for the sound shard too, and advised a restore with no shard running. It took a replica that had applied less than was committed for one that cannot replay. Without an owner, any replica stops at what it knows to be released.

## Fix
The operator gives the permission. The sound shard then serves, and `status` advises `mend` or a restore for the other, which is [the limit of rot in every copy](rotted-in-every-copy.md).
The referee accepts that advice only if the salvage named the entry, no running member can read it, and every other shard takes bets.

`status` compares what is applied with what is released.

## Test
`TestStatusDoesNotAdviseTheSameSalvageForEver`.

## Cost
None.
