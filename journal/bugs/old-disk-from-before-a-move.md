# One disk from before a move leaves shards waiting for an operator

**Open.** Every node is up and only one disk is old, but the shards that its node had gained stay stopped until `recover`, which loses nothing.

## How it showed

South-3's disk was copied, and `node remove south-1` gave it more replicas. Everything lost power, and south-3 came back on the copy.

## Cause

On that disk the replica is not a voter, so it has retired, or has never been vouched for. Either way it counts as having lost its data, and
[such a replica never counts in an election by everyone](../a-second-ledger.md).

## Fix

None yet. Counting it as merely old is not safe. Its disk is the same as that of a former voter which was erased and has started again, and with one old disk
elsewhere, that elects an owner among former voters: `members.pml` finds it with `NO_INTACT`. Nor does it help to ask whether the registry wants the node to keep the
shard, since an erased former voter may have been added again.

The two differ only in *when* the replica last saw the shard go on without it: before the candidate's voters were chosen, or after. A fix would have owners put their
log's position in the heartbeat, have a retired replica save it at each boot and send it with its vote, and count that replica as old if it is before the candidate's
last change of members. That changes three formats and the rule that keeps out a second ledger, and has not been modelled.

## Test

`TestAllVotersElectBesideADiskFromBeforeAMove`, which is expected to fail.

## Cost

None.
