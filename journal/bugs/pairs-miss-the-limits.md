# Some pairs of faults stop a shard for over 10 s

**Open.** When two faults leave only a majority that needs a starved node or a thin link, a shard can take no bets for over 10 s, and in some cases until a fault is mended.

## How it showed
In [the matrix](../matrix.md), where 76 of 5,622 cells missed a limit at `73b537c`. [.ci/known-misses](../../.ci/known-misses) names those that still do, about 40.
Every single fault passes, and so does every pair that leaves a majority of sound parts. No cell loses a bet or gives a wrong answer.

| Miss | What happens |
| --- | --- |
| `catch-up` | The first fault leaves a full replica behind, and after the second every majority needs it |
| `stall` | No replica that is needed lags, but the only way to a majority is through a narrow path |
| `no-end` | Either of those, and the shard had taken no bet two minutes after the second fault. About a dozen cells |
| `moves` | The shard changes owner more than twice for one fault |

## Cause
A full replica's log has no gaps, so it must fetch all that it missed through the same bottleneck: 23 s for 10 s of starvation, and 90 s or more through a thin link.
In a `stall`, more is queued on a narrow path in the first half second than it carries in ten, and no frame can be withdrawn.
The `no-end` cells were not traced, so it is not known which of them would end later.

## Fix
[Eleven rules](../what-the-matrix-missed.md), and the mending of [a late link](late-link.md), [a restart](restart-behind-a-laggard.md) and [a return home](handover-reach.md), ended about half of the misses.
The rest takes a full replica that may skip entries, and a transport that can withdraw frames. Where the laggard has the only ledger left, nothing could meet the 10 s.

An operator ends the stall by mending either fault. `status` names the replica that is awaited.

## Test
CI plays the matrix, and fails for a miss that is not listed and for a listed one that has gone. A small machine plays only a sample of the pairs,
so `TestAPairOfFaultsThatLeavesASlowMajorityStopsNoShard` plays two of these cells, and is expected to fail.

## Cost
None yet.
