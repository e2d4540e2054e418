# Cursors on the chain

2027-01-08. This stands. It replaces fingerprints, fallbacks and the export's comparison.

- **Decision:** a cursor names, for each shard, the index and hash of the last entry that showed its reader something. It is good wherever those entries are. A backup holds every entry, and a restore moves none.
- **The number:** the three mechanisms took 474 lines, and left two known issues. One comparison now does their work. A cursor of 48 shards is about 1,250 characters, and a backup grew from 54 bytes a record to 56.
- **Price:** two ledgers that both date from before the chain look alike to a cursor of that time. The first backup into an old folder reads the whole ledger again.

## The problem

A cursor was an index and an epoch for each shard. Two ledgers can share those, so it gained [fingerprints](bugs/a-cursor-crosses-ledgers.md). A recovery can give up an election that a
reader had passed, so it gained [fallbacks](bugs/a-cursor-names-a-lost-election.md). An old cursor had neither, so exports and backups [compared their records](bugs/an-old-export-crosses-ledgers.md).
Each needed a gate, and still [an old cursor crossed ledgers](bugs/an-old-cursor-crosses-ledgers.md) and [a sound one was refused](bugs/a-cursor-names-a-lost-recovery.md).

## What a cursor names

Only the choices in bold were built. The others were settled by argument, or by a size.

| Question | Options | Why |
| --- | --- | --- |
| Which entry | The last that was read. **The last that was shown** | The first is refused whenever a salvage cuts off an election. The second had been tried, and let a reader wander onto a side that was given up. That side now has other tokens, and every new generation begins with a halt that the reader is shown |
| How much of the hash | 32 bytes. **16** | With 2,048 shards, whole hashes make about 106,000 characters, and a request may have 65,536. Halves make 63,000 |
| An entry from before the chain | Its index and epoch alone. **Those, and the cursor's generation must be an ancestor** | Every cluster has an entry 3 in epoch 1. The cluster's id would have done, but a restore changes it |
| When to refuse | As each shard answers. **Before any entry, if the generation has changed** | Otherwise one shard gives new records before another refuses, and the reader's file is of neither ledger. Within a generation nothing is given up, so there a stuck shard still holds up no other |

A replica cannot tell a cursor that is off its chain from one that is ahead of it. Across generations the owner settles that, since it had all that it inherits before it first answered.
Within one, the reader waits until the log is long enough to compare. We did not let the owner refuse there, because a refusal is final and a mere lag must never cause one.

A stream withholds entries without records until one with records follows. So the feed and the backup share one rule, and a backup never ends in an election that a salvage might cut off.

## Old backup folders

They hold batches, with no index and none of the entries between them. A restore that keeps every index needs both.

| Option | Fault |
| --- | --- |
| Pad the batches with empty entries up to the old cursor | The batches move, while index and epoch still match. An old cursor would silently skip or repeat records |
| Copy the ledger again into new parts | Twice the room, and parts that were promised never to change are deleted |
| **Read the logs again, and keep only the entries between the batches** | One more reading. In return it compares every batch, which no cursor could |

At the peak, an old folder of 42 MiB gained a part of 1,868 bytes. That run, with 65 MiB of new records, took 2.2 to 3.3 s, and a new backup of the same 107 MiB took 1.3 to 1.8 s.
`backup --verify` took 1.8 to 2.6 s for two million records, chain included. See [the upgrade](one-stop.md) for the method.

A folder whose cluster is gone cannot be completed. Its batches are linked into a new chain, so that every old cursor is refused.

## What went wrong

- At first a stream withheld elections from before the chain too. An old cursor rests on those in an idle shard, so a restore that had all of its records refused it. They are now never withheld.
- The manifest's format was read before its checksum. One flipped bit turns 4 into 5, so damage passed for a later release. The test that flips every byte found it. The checksum is now taken from the text first.
- `ReadLog`'s entries are in a new field. A new `backup` that read an old cluster would have seen only empty pages, and called that complete. It now refuses a cursor of an earlier form.

## When to decide again

If cursors must be short, or shards number in the thousands. One hash over all the places would save most of the length, but could be checked only with every shard up.
