# No index run of `2920495c` is trusted

This stands.

- **Decision:** a node that finds a run of format 6 drops it, with all that follow, and replays its log. If an entry cannot be read, the runs lie unused, and the replica waits for it.
- **What settled it:** the old build merged a joined run without complaint. The result was well formed, and lacked accepted bets. `record-spoiled-cluster.py` does it again.
- **Price:** each node's first start after the upgrade replays its history, and needs a store for what it has evicted.

## The problem

[Long rows](bugs/a-long-row-spoils-the-index.md) and [joined runs](bugs/a-rebuild-joins-two-runs.md) both leave files with good checksums. A missing link lets a bet or a deposit be decided twice.

## Options

| Option | Verdict |
| --- | --- |
| Check each old run's structure: its items, their order, and each parent against its children | It finds every long row, and most seams. But a merge reads only the leaves, and builds a sound tree over what is left. At the peak that follows within seconds. Reasoned, and then shown with the old build |
| Count each market's links against its position | Totals and remainders add links that no count predicts, and a seam loses only a few. Reasoned only |
| Trust the disks that never copied an index | Nothing durable says which those are |
| Keep the runs, mend them in the background, and meanwhile answer undecided for every miss | A new bet is a miss. The node would look ready and decide nothing, and a rolling restart would go on to the next. Reasoned only |
| **Drop them** | Built. A replica that replays is already known to be catching up, so it owns nothing and a rolling restart waits for it |

Formats 3 to 5 are kept. Their builds had neither removed selections nor copied indexes.

The first guess was that a replay would just work. It did not: where the old build had begun a closed market again at position 1, the replay stopped the node, at every start.

The second was that every log can be replayed. An independent test of upgrades had both stores lose a volume first. The runs were all that covered it, and the shard never served again.
So a node now opens each evicted volume before it drops anything. It keeps the runs up to the last that is lost, and if it cannot tell, [that replica waits as a replay would](bugs/an-upgrade-waits-on-a-store-with-no-volume.md).
That look missed rot, and was made again at each start. So a node now [reads every entry, and notes what it found](bugs/an-upgrade-meets-an-unreadable-entry.md).

The third was that an audit against the entries that are left could make a kept index safe. [It cannot](bugs/a-kept-index-may-lack-a-lost-key.md), so none is kept any more, unless `f1015449` has already noted it.

## What should make us decide again

An operator with years of evicted history under format 6. Until then, the way round a long replay is to upgrade one replica of each shard, and start the others empty, so that they copy its index.
