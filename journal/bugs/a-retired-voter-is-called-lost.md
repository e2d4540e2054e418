# `status` said that a sound node had lost data

**Mended.** It raised an alarm, doubted that bets were safe, and advised a `recover` that gave the node up. No bet was lost.

## How it showed

A tester of the operator's tools found it, with real nodes and no fault of a disk. `node add` moved some replicas, their former nodes were restarted, and later an outage stopped the shards.

## Cause

A former voter that restarts marks its replica as lost, so that former voters cannot elect an owner among themselves. Its node hides that unless the replica is asked for its vote.
But other former voters ask for it too, once the shard has no owner, and the survey held any such replica against the whole node.

## Fix

The node cannot tell, but the survey can. A replica is no loss of its node's if that node is not meant to keep it, it still has a log on a disk that was found intact, and one of the best informed replicas has its own data and does not count it as a voter.
`recover` then refuses to give the node up. What a recovery may lose is worked out as before, replica by replica, and so is the search for nodes that only the cluster file knows.

The first fix lacked the first two conditions, and a tester broke it. A voter had joined while the best informed was away, was erased, and was restarted again. `status` then said that no bet was lost, when 20 were.

## Test

`TestAVoterThatHasRetiredIsNotSaidToHaveLostData`. The tester's case now advises `--without north` alone, and 600 seeds of `ruin` passed.

## Cost

A new field in a node's status, `unassigned`. A node of an earlier release lacks it, and is judged as before.
