# `region empty` counted on a voter whose disk had hung

**Mended.** It said that North might be stopped, and that stopped every shard. `status` then said that they might start again by themselves. Nothing was lost.

## How it showed
A tester of the operator's tools found it with real nodes, while the syncs of witness-1 or south-2 hung.

## Cause
The shards knew that the disk had hung, but its status said only that it was slow. So it was not left out of a majority, as [a full one](slack-counts-full-disk.md) is.

## Fix
A replica says that its disk has hung. `status` shows that, counts on no such voter, and names the disk if stopped shards wait for it. A disk with nothing to write cannot tell, but emptying a region makes every voter of the shards that move write.

## Test
`TestStatusCountsOnNoVoterWhoseDiskHasHung`.

## Cost
`Replica` has a new field, `disk_hung`. A disk whose syncs take over 1.2 s counts as hung while the others are quick, although the shard might manage with it.
