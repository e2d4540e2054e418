# A replaced founder that comes back empty asks for a needless recovery

**Mended.** The advice was wrong for about a lease. The shard then elected an owner by itself, and nothing was lost.

## How it showed
`homeward sim --seed 17995871610401` fails at `90fadcd9` with *an operator is needed only without a safe majority*. Unlike [the last time](an-operator-is-asked-for-too-soon.md), the referee is right.

| At | On 1+1+1 |
| ---: | --- |
| 2.2 s | north-2 takes north-1's seat. The log then ends at entry 63, but south-1 will come back from a power cut with only 8 |
| 9.7 s | north-1 loses its disk, and starts again. It now knows only the founders |
| 10.4 s | The last of the three real voters has restarted. They can elect an owner once their promises have run out |
| 10.8 s | north-1 says that a voter, itself, has lost its data, and asks for `homeward recover --without north-1` |

In the scripted story, with a lease of 800 ms, it says so from 120 ms after the restart until 880 ms. `homeward status` repeats that from 200 ms until 980 ms.

## Cause
A replica holds such advice back if a peer has settled entries that it lacks, since those may have changed the voters (`knowsOfLaterVoters`, in `internal/core/replica`). Here no peer gives that sign:

- south-1 has settled nothing.
- A founding witness does not count, because it reports how far it has trimmed instead.
- north-2 is not among the replicas that the empty disk knows of, and sends it no reports.

## Fix
A witness now counts too. A change of members may be among the entries that it has trimmed, so a replica that lacks those cannot tell who votes. It leaves the advice to the replicas that have more, and the one with the longest log leaves it to nobody.
That changes what a replica says, and no election. We tried neither of these.

| Option | Doubt |
| --- | --- |
| Give no advice while a node calls that this one's registry lacks | A stray caller could then hide a recovery that is needed |
| Have a report name its sender's last committed change of members | That is the cause, but it changes the protocol, and so the timing of every seed |

A witness that has trimmed nothing still gives no sign. That needs a region to have been away ever since the first election.

## Test
`TestAnEmptyFounderAsksForNoRecoveryIfOnlyTheWitnessKnowsOfItsSuccessor`, and its control, in which South has seen the swap.
In `TestARecoveryWithoutAReplacedFounderLosesNothing` an operator follows the advice, and the bet is kept.

## Cost
A replica on an empty disk no longer names `recover` itself. Its peers and `status` do.
