# One disk from before a move left shards waiting for an operator

**Mended.** Every node was up and only one disk was old, but the shards that its node had gained stayed stopped until `recover`, which lost nothing.

## How it showed

South-3's disk was copied, and `node remove south-1` gave it more replicas. Everything lost power, and south-3 came back on the copy.

## Cause

On that disk the replica is not a voter, so it has retired, or has never been vouched for. Either way it counted as having lost its data, and
[such a replica never counts in an election by everyone](../a-second-ledger.md).

To count it as merely old would not be safe by itself. The replica looks the same as that of a former voter which was erased, and with one old disk
elsewhere, that elects an owner among former voters: `members.pml` finds it with `NO_INTACT`.

## Fix

The replicas look the same, but the disks do not. An erased disk has a new incarnation. One that was rolled back has the same, and a lower mark than its peers have seen.
That proves that it is its site's bad disk, which the rule allows for whatever state it went back to. So a replica that booted as lost counts as old, once a peer has told its node of a rollback.
`status` must then [count that disk](an-empty-replica-turns-old-unseen.md) until it could have been told.

The peers had kept those marks only in memory, and a power cut took them all. Each node now saves them whenever a shard's members change.

That showed a second fault. Old disks in two sites held up an election by everyone even if one of them was no voter's. Only voters count now.

## Test

`TestAllVotersElectBesideADiskFromBeforeAMove`, `TestMandates`, and the script `old-voters-ask-the-new`. In `members.pml`, a rollback may now turn a lost replica into an old one.

## Cost

A new file, `data/homeward.peers`, which an older release ignores, and a sync of it after each change of members. If every node loses power within moments of the change, or the change
was made by an older release, nobody has the marks and the operator is still needed.
