# Some pairs of faults stop a shard for over 10 s

**Open.** When two faults leave only a majority that needs a starved node or a thin link, a shard can take no bets for over 10 s. If a replica must catch up through a thin link, that can be minutes.

## How it showed
In [the matrix](../matrix.md), where 76 of 5,622 cells missed a limit at `73b537c`. [.ci/known-misses](../../.ci/known-misses) names those that still do, about 30.
Every single fault passes, and no pair that leaves a majority of sound parts is known to stall. No cell loses a bet or gives a wrong answer.

| Miss | What happens |
| --- | --- |
| `catch-up` | The first fault leaves a full replica behind, and after the second every majority needs it |
| `stall` | No replica that is needed lags, but the only way to a majority is through a narrow path |
| `no-end` | Either of those, and the shard had taken no bet two minutes after the second fault. Six cells, all of them catch-ups through a thin uplink |
| `moves`, `wait` | The shard changes owner more than twice for one fault, or its p99 is over the limit. One cell each |

## Cause
A full replica's log has no gaps, so it must fetch all that it missed through the same bottleneck. The limit is 10 s.

| In 1+1+1, after 10 s of the first fault | It lacks, of the matrix's bets | It is seen to take in | Bets are decided again after |
| --- | ---: | ---: | ---: |
| A starved node | About 350 | 11 a second | 35 to 37 s |
| A thin uplink | About 420 | 3.2 a second | 141 to 174 s |

A starved node may take in 15 a second at most, so no sender could do better than 23 s. Through the thin uplink the backlog alone takes two minutes, and what was queued before comes on top.

In two of the `stall` cells the only relay between South and the witness is behind a thin uplink, which still holds what was queued in the first half second of the first fault.
No frame can be withdrawn. The one that we followed ends after 23 s.

`1+1+1/uplink-thin@witness-1/restarted@north-1` misses only in its `moves`. It used to stall for up to 45 s in about one seed of four, and in five of twelve at `73b537c`, though not in the seed that CI played.
The restarted node could be vouched for only by way of the witness, which counted as up to date, so no election by everyone was tried. One now is, once a throttled voter has kept an entry waiting for 4 s.
The stall is then under 5 s in 16 seeds of 16 (`TestARestartedVoterDoesNotWaitForAWitnessBehindAThinUplink`), at the price of a third epoch.

`2+2+3/one-way-cut@witness:north/starved@south-2` has begun to miss: its p99 is 623 ms in the seed that CI plays. Fifteen other seeds pass, as all sixteen did at `73b537c`. It has not been traced.

On real processes, `thin-regions-without-the-witness` in [the check from outside](../../test/promises) is such a pair. At `29cb706` its hot shard stalled for 10.05 s in one run, where [an earlier one](thin-link-stops-every-shard.md) had 4.5 s.

Thirteen cells were `no-end`, and we traced those of each kind. Most would never have ended, although the path could carry the backlog:

- A new epoch sent a laggard all that it lacked in one append. The path stopped counting as congested for a moment, so the leader gave up for want of progress, and the next queued it all again.
- Once a laggard had caught up, it took in every bet that had been waiting, up to 800 in a few entries. Their clients had given up before the path had carried them.
- A replica that could not answer for a long time forwarded its waiting calls again and again: 27,000 in one cell.
- A witness that could not reach South took no relay unless that called itself delayed, which an idle one does not.

## Fix
[Eleven rules](../what-the-matrix-missed.md), and the mending of [a late link](late-link.md), [a restart](restart-behind-a-laggard.md) and [a return home](handover-reach.md), ended about half of the misses.
[Finding a queue sooner and remembering it](thin-link-stops-every-shard.md), and the rules below, ended most of the `stall` cells, and every stall that we followed now ends.

- A full replica that lacks over 64 entries is sent them in appends that start small.
- An owner that depends on a narrow path takes only what the next append has room for, in entries of that size. It does so from its election, or once a commit has taken a second.
- A replica that is held up forwards nothing while it lacks over 64 entries.
- A neighbour's link to the same site is presumed as thin as one's own. A congested path does not change to another relay in the same site that is known to be narrow.
- A node does not step aside for its links if a loaded node in the other region does no better.
- A shard whose owner was elected only to vouch for a restarted voter goes home once the slow voter is well. That was a third move for one fault. No shard goes home while it depends on a blocked path.

The rest takes a full replica that may skip entries, and a transport that can withdraw frames. Where the laggard has the only ledger left, nothing could meet the 10 s.

The `stall` cells are chaotic. With other timings (`--seed 1`), about three more of the 44 worst cells miss, where nine did. Their stalls come from one entry that holds a failover's whole crowd,
made before the path is known to be narrow, or from an owner that steps aside in the first second.

An operator ends the stall by mending either fault. `status` names the replica that is awaited.

## Test
CI plays the matrix, and fails for a miss that is not listed and for a listed one that has gone. A small machine plays only a sample of the pairs,
so `TestAPairOfFaultsThatLeavesASlowMajorityStopsNoShard` plays two of these cells, and is expected to fail.
`TestAStallEndsWhileItsFaultLasts`, `TestALongCatchUpStartsSlowly` and `TestARestartBesideASlowRegionMovesAShardOnlyTwice` pass.

## Cost
A long catch-up takes five to ten more round trips to reach its full speed, and so does a failover that has to wait for one.
Beside a slow region, a node that has restarted does not get its shards back from its neighbour until that region is well.
