# After a recovery that was cut short, the next loses bets that a remaining node holds

**Open.** Acknowledged bets resolve as aborted, although a node that took part had them. `recover` lists their shards first, and needs `--accept-loss`. Copy every data folder before you agree.

## How it showed
A tester of recoveries found both forms with real nodes. Each takes a `recover --accept-loss` that is cut short, and a node that it gave up and that then returns with its disk.

- The recovery had begun in some shards only. The next one overrules the returning node in those, and it sets its whole disk aside, with the only copy of other shards' bets.
- The returning node alone has bets of one shard, and the winner of the first recovery alone has bets of another. To empty the winner loses the second, and to keep it loses the first.

## Cause
The log that was cut short has the latest epoch, so it wins. And a node can give up a log only with all its others: an operator empties the whole folder, and so does `store.SetAside`.
It does not wait until another node has copied the shards in which nothing contradicts it.

## Fix
None for the loss. The command now [lists the other shards](a-set-aside-disk-takes-other-shards.md), and [has nobody empty an only copy](a-cut-short-reseating-keeps-less.md). The bets are still in `data/set-aside/`, but no command brings them back.

These are left to try:

- Have a node whose log has parted stop that replica alone, and set its disk aside only once its other shards have been copied. That would mend the first form.
- Set aside one shard's log, and not the disk. If an operator could ask for that too, it would mend both.
- Let a recovery take back a grant that was never committed, so that the longer log wins. It must first be shown, in the model too, that no bet was answered under that grant.

## Test
`TestANodePassesOnItsOtherShardsBeforeItSetsItsDiskAside` and `TestARecoveryKeepsTheOnlyCopyOnEachOfTwoNodes` are expected to fail.

## Cost
None.
