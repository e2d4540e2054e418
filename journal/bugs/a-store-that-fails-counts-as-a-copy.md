# A store that could not be read still counted as a copy

**Mended.** Rot in an S3 store was never repaired, a destroyed store went unnoticed, and `status` went on saying that every shard had every copy. When the other copy went too, the bets were gone and it exited 0.

## How it showed
An independent test of storage found four ways, with real nodes and MinIO.

1. One bit was flipped in MinIO's own file of an evicted volume. The server broke off each read of it. The scrub logged `cannot archive` once in each pass, and repaired nothing.
2. Both buckets were deleted. `status` warned, said that bets were safe, and exited 0.
3. With four volumes lost from both stores, a later one that only North had lost was never copied back.
4. After a change of `volume_bytes`, the file with one entry was deleted from each store. `status` exited 0.

## Cause
In the first two, an error was taken for no news. Only a missing file or a wrong hash was damage, and only a missing `store.json` made a node forget its last listing.
In the third, each round began at the oldest volume and stopped after four failures. In the fourth, the survey compared the first lost entry of each node, which differs if the regions cut their volumes differently.

## Fix
- `Archiver.examine` is now the one judge of a failed read, for the scrub, eviction and receipts. A file is damaged if it fails twice while the store gives its identity in between. The identity itself is written again if the store's receipts are this region's, and one of them reads.
- A listing lasts one round. After a round that failed, no shard that it did not list counts as a copy of what it has evicted, and its stubs are reported as lost. That holds from a boot too.
- Volumes that failed to be recalled go to the back of the queue.
- A node reports all of its gaps, and the survey looks for an entry that lies in a gap of every node.

A list of the errors that mean rot was rejected. A server may break off, or say that it is busy, and every server has its own words.

## Test
`TestAnyFileThatItsServerWillNotGiveIsRepaired`, `TestAVolumeThatItsServerWillNotGiveIsNoCopy`, `TestAStoreThatCannotBeListedIsNoCopy`, `TestVolumesThatAreLostForGoodStopNoOtherRepair` and
`TestVolumesThatWereCutDifferentlyAreLostIfTheyShareAnEntry`.

## Cost
Nothing on a bet's path. Once anything has been evicted, one failed listing leaves shards short of a copy until the next round, 15 s later. No replica moves meanwhile, and `node restart` waits.
A store that is only flaky may have a sound file uploaded again, and counted as damaged. If a thousand volumes are lost for good, one whose recall has failed waits an hour for its next turn.
