# Repairs that finish, and disks that fill

2027-01-04

- **Decision.** A running node fetches only its bad entries from peers, and rebuilds bad index files from its log. Every disk keeps a reserve that bets may not use.
- **The number.** One flipped bit in a log of 5 million bets, on a disk 85% full: one entry fetched, and no restart. Before, at 60% full, the node ran out of disk.
- **The price.** Requests that need the damaged part are undecided until it is mended. A tenth of each disk, up to 1 GiB, is kept free.

## The problem
The review of `0ee9350` found four ways for a repair not to finish. These are its findings, not our measurements.

| What happened | Why |
| --- | --- |
| One unreadable sector killed a node at every start | The repair copied the damaged segment to `set-aside/`, and the copy met the same EIO |
| One flipped bit filled a disk that was 60% full | The replica was cut back to before the bit. The rest of its log was set aside, and then fetched again beside itself |
| Rot in the index stopped every shard during a region's outage | Nothing read the index but lookups. The first to meet the rot restarted the node, and with a region dead nobody could vouch for it |
| A witness on an 8 GiB disk said "ready" until it crashed | Its budget was a setting of 64 GiB. No node ever looked at its free space |

**Why the checks missed them.** The damage tests changed bytes, and never failed a read. Their file system had no size. The index's tests ended
at "a restart rebuilds it", which is true, and is the one thing that a node must not do during an outage.

## The log
- **Cut back, and delete what is set aside.** The smallest change. But shards share segments, so a cut-back shard's old entries stay on disk
  between the others', and its log is stored twice after all. It also gives up a whole log for one bit, when that log may be the last copy.
- **Append the good copy, and keep a map of such patches.** That changes the format, and every read pays for the map.
- **Overwrite the bad entry with a peer's copy.** Chosen. Two logs that hold the same index in the same epoch hold the same data, so any node
  can supply it, the witness included, without being trusted. This is the idea of "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018).
  The seal already says where each entry lies, and the format does not change.

A healed segment is written as a new file if there is room, because a disk may never remap a bad sector. Otherwise whole blocks are overwritten. After a failed sync the kernel's
cache hid the damage from the next boot ([G](searches.md)), so the scrub now [reads past it](bugs/rot-that-the-scrub-misses.md). A segment with an unreadable block is not written until every copy has arrived, so a read error that passes costs nothing. [Other copies do not wait](bugs/fetched-copy-unused.md).

The old repairs remain for what cannot be pinned down, such as a missing file. They now read around bad sectors. They give back what they set aside,
oldest first, only as the disk nears full, and only while every shard has an owner with a verified disk.

We found two relatives on the way. A third repair in a row deleted what the first had set aside, even if the repairs were one repair that kept
crashing. And a repair of the whole disk stopped at an old scar, and so gave up everything written since.

## The index
- **Parity pages** would mend a page at once, but not several in one group.
- **Rebuilding inside the lookup** is simple, but holds up every shard on the node for as long as the replay takes.
- **Rebuilding in the background, while only the bad pages fail.** Chosen. The scrub reads at up to 128 MiB/s after a boot, and 4 MiB/s after that.

A rebuild needs room for twice the run. Our first try at 85% full never finished, because one hot shard's largest run was most of the free space.
Now a node with no room restarts and replays, which needs none, but only while it hears every other node.

## Space
One threshold is not enough. If a full follower stops taking entries, and the shard needs it, even a suspension cannot commit. If it never stops, and the
shard goes on without it, it overflows. So below the reserve it only *says* that it is full, and the owner refuses bets if the others are not enough.
At half the reserve it drops entries, and counts as stalled. Disks of equal size all reach the first threshold together, and never the second.

A merge of the index waits for room, rather than having its room reserved. For a single hot shard that would have been a sixth of the disk. It [gives way](bugs/merge-spends-the-reserve.md) if the log takes that room later.

## Measured
One run each, on real processes on a busy machine, with one node a site and one shard a region. Small disks were tmpfs. "Whole" is when `status` again
showed every copy.

| Case | Result |
| --- | --- |
| EIO on one block of the log, under FUSE | Mended with no restart |
| One bit flipped in 5 million bets, at 60% and at 85% full | Mended with no restart |
| The first segment cut to a twentieth while the node was down, at 85% full | Whole after 38 s |
| Two sealed segments rotten in *each* region, and South's index deleted, while both were down | Each node fetched two entries from the other, within a second of starting. No record lost |
| 50 bits flipped in each large index file, then North killed and 50,000 old bets sent again | No shard stopped |
| 3 million more bets than a follower's disk could hold | All decided. It stopped with 8 of 168 MiB free, and was whole 16 s after the disk was grown, in the same process |

## What is left
- **Rot in the newest segment of a stopped node** still costs that segment's later frames and the index, since no seal says where its entries lie. When we
  did that in both regions at once, the shards waited for an operator.
- An entry that is rotten in every copy stops a replay there, and [may stop its shard](bugs/rotted-in-every-copy.md). No command skips it.
- A log that parted from the cluster's is never deleted from `set-aside/`, so that node needs room for two, or an operator.
- A write that meets ENOSPC is final, like any failed write. If another program takes the whole reserve at a stroke, the node restarts once there is room.
- Damage that is mended within five minutes is in the node's log, and raises no alert.
- `homeward.id` and `homeward.mark` were at first not scrubbed, since every test damaged them while the node was down. With one bit flipped in
  each region's identity, `status` showed every copy, and after a power cut only `--accept-loss` could go on. They are now read every 2 s and
  written again from memory. On a disk with no free byte that has to wait.
