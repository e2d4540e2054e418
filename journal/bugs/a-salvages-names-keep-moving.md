# Each refusal of a salvage changed the name that it asked for

**Mended.** Shards that needed the salvage stayed stopped.

## How it showed
An independent test of restores gave up a rollback, whose pieces stayed in the stores. A later salvage asked for `north/1:5-`, then for `7-`, then for `9-`.

## Cause
The name is that of the entry after the disks' last. A refusal frees the nodes, and a shard that still has a majority then adds entries.

## Fix
A name for a shard's tail also gives up any shorter tail. Naming the other history by its hash would not do once its first pieces had expired, since it then looks like a gap.

## Test
`TestANameHoldsWhileTheDisksLogGrows`.

## Cost
The name still says where the kept log ends, and not where the other history left it.
