# A rebuild waited for ever for its log to reach a copied index

**Mended.** No release had it.

## How it showed
In seed 9008651, at `ef7747f9`, a node stopped after a salvage, with an index ahead of its log. The trace showed something worse: the salvage had given up a history that was all on that disk, and had said so.

## Cause
The replica had copied every volume, and an index that went further than its log. It then lost its owner. Until the copies are joined to the log, a salvage does not count them.

## Fix
Once no donor has answered for 5 s, the replica joins what it has, and drops the runs that its log has not reached. A replica that a salvage does empty first drops its index.
Our first fix removed its volumes too. An outside test showed that those may be the last copies, so they go to `set-aside/` as before.
A second found that the node then pruned them there, as the remains of old repairs. They now have a folder that only an operator deletes.

## Test
The scripts `a-copied-index-is-ahead-of-its-log` and `a-salvage-empties-a-rebuilding-replica`. `TestVolumesThatASalvageGaveUpAreNeverPruned`.

## Cost
It replays the entries of the runs that it drops. A salvage within those 5 s still does not count the copies.
