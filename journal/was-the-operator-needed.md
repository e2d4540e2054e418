# Was the operator needed?

2027-01-05. This stands.

- **Decision:** the referee works out for itself whether a shard could have elected an owner, and a status that asks for `recover` when it could is a violation. A disk that is only old now counts as such at every later boot.
- **The number:** in 62 of 2,000 seeds, a fifth of those that needed an operator, nothing was wrong but old disks in one site. Now there are none.
- **Price:** the referee reads two more stored formats. One seed in eight still needs an operator, for an empty or damaged disk, or old ones in two sites.

Every figure here was measured, but for the 13.5%, which a review of `26e6541` gave us and our first run repeated.

## The problem
The simulator's operator did whatever a status asked, so long as some voter's disk had been bad at some time. It stepped in for 13.5% of
seeds. So any stall in a run with a bad disk could excuse itself, by saying "run homeward recover".

## What the referee knows
[referee_majority.go](../internal/lab/sim/referee_majority.go) follows [the promise](../docs/promises.md#while-a-safe-majority-can-talk), and calls nothing in the core.

| Fact | Evidence |
| --- | --- |
| The voters that a candidate needs | The changes of members in its log, and the commit index on its disk. If a change may be pending, it needs both sets |
| Who has run on since being vouched for | It acknowledged the entry that names its boot, and answered a renewal which said that this entry was committed |
| What a disk has lost | The faults that were dealt. Each copy that a disk may be rolled back to remembers what it lacked even then |

Where it is in doubt it finds no way on, so it may miss a stall but should never invent one. To see how much it misses, we asked it
at every election after the faults had ended, in 2,000 seeds. It had foreseen 1,780 of 1,782 ordinary elections, and 694 of 835 by everyone.

## Wrong guesses
**The first version found nothing, because it had copied the node's mistake.** We had written "an old disk counts until its second boot", since that was what the code did.
Only a tally of why each operator was needed showed that a quarter had no disk that was worse than old, and that no page promised such a wait.

## What it found
| What went wrong | Fix | Script |
| --- | --- | --- |
| A disk that was told that it was old, and restarted before it had caught up, counted as lost. Had no peer told it, it would have counted as sound | Its new incarnation keeps the old one's low 40 bits, its lineage | `an-old-disk-restarts-again` |
| A replica that was no voter asked for `recover`, because it could not win an election by everyone itself | It asks whether a voter could | `a-newcomer-asks-for-no-operator` |
| An empty disk or a former voter asked for `recover` without nodes that had long been replaced | It names the peer that knows of later voters instead | `an-empty-disk-asks-for-no-operator` |

For the first we weighed a flag in each replica's state, and did not build it. That is a new format, and a second write, which a crash can part from the
first. The lineage takes the one write that there already was, and retires the flag that was kept in memory. It allows no vote that an
unnoticed rollback would not, which is the argument of [a second ledger](a-second-ledger.md). A removed node on an old disk loses a little:
if a peer had told it, it used to drop out at its next boot.

Three planted bugs show that the check can fail (`make mutants`). It caught them at seeds 4, 15 and 95. The last, an owner that distrusts
its own disk on stepping down, throws away a safe majority and not an election by everyone.

## What should make us decide again
The referee judges only the moment at which the operator is asked for. It does not ask whether a replica should have been vouched for sooner,
during the storm. [The matrix](matrix.md) does that, for faults that last.
