# A replaced disk has lost its data

This stands.

- **Decision:** a disk counts as having lost its data, until it is vouched for, if its node has since caught up on another machine.
- **What settled it:** [a fork and a lost bet](bugs/a-replaced-machine-votes-again.md) within the fault model. Spin finds both without the rule, and neither in 8.6 million states with it.
- **Price:** such a disk needs `recover` if no majority is left to vouch for it. So does an old disk that looks the same: one from before its node was erased or repaired, or one whose clock is behind too, so that its boot is refused.

## How it works
Each node keeps the last boot of each peer that it saw catch up, and that disk's incarnation. Each disk keeps the last boot in which it caught up itself.
A disk was replaced if the first is later than the second, and there is a sign of another machine: the lineages differ, or this one has been refused since.
A replica that has been vouched for since the first [counts again](bugs/a-voter-that-went-back-needs-an-operator.md), even while the rest of its disk is behind.

Neither side can judge alone, so the election brings the two together. A request for votes carries what the candidate knows, and a vote what the voter knows. News makes the candidate ask again.
Everyone votes in such an election, so one voter that knows is enough. There is one: after `status` has shown every copy, only one site can forget. And a replaced machine knows of those that were replaced before it.

The verdict is worked out whenever it is needed, and is not saved in the replicas. A saved loss turns into "only old" when a peer's mark arrives at a later boot.

## The options

| Option | Built | Outcome |
| --- | --- | --- |
| Any boot that follows a refusal counts as lost | As a planted bug | A spare that runs for 2 s in an outage then costs a salvage. It also misses a machine that is restarted by hand |
| The peer that refuses says whether the successor was vouched for | No | That peer may be the one whose disk went back. It misses the restart by hand too |
| Any disk from before its node's last catch-up counts as lost | No | It would remove [the limit](bugs/a-copied-machine-passes-for-a-snapshot.md). But most snapshots are that old, so a rollback beside a restart would need an operator, which [we tried and took back](a-second-ledger.md) |
| Pass catch-ups on in every frame, as boots are | No | Only an election by everyone needs them |
| Count a boot once any replica is vouched for | No | The old machine's own return, in one shard, would then wipe out the news for the others |
| Log the catch-ups from a cluster's first second | Yes | Dropped. The few bytes moved every segment's end, and so dealt new dice to every cell of the matrix. They are now logged from the first sign of a restart |
| Ask again after any news | Yes | Dropped. A node first hears of its own last catch-up from a vote, so a recovery took two epochs. A story of the simulator showed it. News of itself now counts only if it is replaced |
| **Two signs, judged in the election** | Yes | Kept |

## What checks it
[replaced.pml](../model/replaced.pml) has two machines for each name of 1+1+1, three faults and two returns. It breaks without either sign, without asking again, and if any refusal counts.
The tests of `server/host/twins_sites_test.go` catch six planted bugs.

The tester's random histories had left 18 of 600 clusters stopped. Their end kept any one machine of each name, even an empty one, while too few were vouched for. That needs `recover` by design, and those whose message was specific said so.
With this rule it was 41 of 100, since most machines in them have been replaced. The committed test keeps the machine that caught up last, and requires that the shards then go on by themselves. They did in 100 of 100.

The simulator has one machine for each name. Its referee used to require an election by everyone with any old disk in one site. It now excepts those that look replaced, by its own count of lineages and refusals.

## What is left
- A machine that comes back and is vouched for has replaced the other in its turn. Its site is the bad one until `status` shows every copy again.
- Peers learn of a catch-up from a heartbeat, and save it within a tick or with their next write. `status` does not wait for that.
- A machine that has been refused, catches up, and dies before it has saved that, counts as replaced by its own boot. That costs only a `recover`, and only if no majority is left.

## What should make us decide again
If operators would rather run `recover` after any rollback beside a restart, drop the two signs. The rule gets shorter, and the limit goes.

## Around the upgrade
Catch-ups were first sent only once protocol 14 was in force. A tester then had one region miss the raise, and the other go back to a disk from before it. No voter told of the replacement, and a key was decided twice.
They now also go to any peer whose handshake says that it speaks 14. `TestARegionThatMissedTheRaiseCountsNoReplacedMachine` failed without that.
A peer that is reached only by a detour has no handshake, and a node of `f1015449` can be told nothing. So the rule holds in full only once every node has 14 in force.
