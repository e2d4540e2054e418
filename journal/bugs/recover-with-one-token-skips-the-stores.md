# With one token, `recover` skipped the stores, and went on from old disks

**Mended.** It takes old disks in two sites, but gave up bets that a store in reach held.

## How it showed
An independent test put South and the witness back to earlier copies, with North down. With `cluster.json`, `recover` refused. With an admin's own file, or the operator's token alone, it printed a warning, exited 0, and lost 10 of 10 later bets.

## Cause
A node that is out of touch takes `Recover` from one token, but reads a store only for two. The command took that refusal for a store out of reach.

## Fix
It refuses, and says which token it lacks, unless another node has read that store. The step `peek`, which needs one token, now lists the regions that have no store, so a cluster without stores needs no second one.

We did not let one token read a store: it may have been revoked, and a store has every bet.

An independent test of that fix found two new refusals. An empty replacement node refuses every token, which stopped the recovery of a region that was lost with its store. Empty nodes are now not asked.
And `peek` shared its 2 s with the refusal before it, so a distant operator was refused in a cluster without stores. It now has its own time.
One gap remains: at 600 ms a call the refusal itself comes too late, and the store is named as one that does not answer.

## Test
`TestNoRecoveryGoesOnPastAStoreThatItsTokenMayNotRead` and `TestAnEmptyNodesRefusalStopsNoRecovery`.

## Cost
In a cluster with a store, `recover` needs the same two tokens as `salvage`, unless the registry's shard has an owner.
