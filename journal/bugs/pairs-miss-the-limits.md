# Some pairs of faults stop a shard for over 10 s

**Open.** When two faults leave only a majority that needs a starved node or a thin link, a shard can take no bets for over 10 s. If a replica must catch up through a thin link, that can be minutes.
The waits for a backlog are arithmetic, and now [a requirement](a-backlog-needs-its-bandwidth.md). The `stall` and `moves` cells and the wrong clocks are not, and stay open.

## How it showed
In [the matrix](../matrix.md), where 76 of 5,622 cells missed a limit at `73b537c`. [.ci/known-misses](../../.ci/known-misses) names those that still do, about 30.
Every single fault passes, and no pair that leaves a majority of sound parts is known to stall. No cell loses a bet or gives a wrong answer.

| Miss | What happens |
| --- | --- |
| `catch-up` | The first fault leaves a full replica behind, and after the second every majority needs it |
| `stall` | No replica that is needed lags, but the only way to a majority is through a narrow path |
| `moves` | The shard changes owner three times for one fault. Two cells |
| `no-end` | Either of those, and the shard had taken no bet two minutes after the second fault. Six cells, all of them catch-ups through a thin uplink |
Much of what the tables below call queued already was [our own doing, and is mended](a-narrow-path-is-flooded.md). Their figures are from before that.
Which cells miss `stall` in the seed that CI plays is a matter of dice. Those whose only relay is behind a thin uplink did in 3 to 10 of 24 seeds, and [now do in none](../leaving-a-slow-region.md#no-detour-for-a-slow-node).
Stalls beside a starved region had [two more causes, which are mended](an-idle-path-to-a-starved-node.md).

Three misses joined the list with [the quicker leaving of a slow region](../leaving-a-slow-region.md). They are [traced](#three-misses-traced), and two have left it again.

## Cause
A full replica's log has no gaps, so it must fetch all that it missed through the same bottleneck. The limit is 10 s.

| In 1+1+1, after 10 s of the first fault | It lacks, of the matrix's bets | It is seen to take in | Bets are decided again after |
| --- | ---: | ---: | ---: |
| A starved node | About 350 | 11 a second | 35 to 37 s |
| A thin uplink | About 460 | 3.3 to 4.7 a second | See below |

A starved node may take in 15 a second at most, so no sender could do better than 23 s. These are the cells of `1+1+1/uplink-thin@north-1`, in the seed that CI plays.
No frame can be withdrawn, so what is queued at the second fault comes on top of what is lacking.

| Second fault | The uplink carries, a second | It lacks, at least | Queued already | Time for what it lacks, and for the queue | Bets are decided again after |
| --- | ---: | ---: | ---: | ---: | ---: |
| `dead@south-1` | 3.3 | 447 | 71 | 134 + 21 s | 182 s |
| `uplink-cut@south-1` | 3.6 | 448 | 49 | 126 + 14 s | 166 s |
| `uplink-cut@witness-1` | 3.9 | 451 | 46 | 117 + 12 s | 153 s |
| `dead@witness-1` | 4.4 | 458 | 36 | 105 + 8 s | 136 s |
| `wiped@south-1` | 3.9 | 458 | 86 | 116 + 22 s | 316 s |
| `wiped@witness-1` | 4.7 | About 460 | About 50 | 100 + 11 s | Not within 300 s |
| `cut@south:witness` | 3.9 | Not needed | 45 | 11 s | 24 s |
| `one-way-cut@south:witness` | 4.4 | Not needed | 59 | 14 s | 17 s |

In the first four the uplink is at least 89% busy with bets, and is sent little more than is lacking. In four of the six `no-end` cells the backlog and the queue come to more than the matrix's 120 s, and
in the other two to within 8% of it. The `wiped` cells do waste, and that is not mended: about twice the backlog crosses, as paths keep changing. With the witness wiped, the first shard to go on also fills the uplink,
which slows the other's catch-up. With slightly other timings that cell ended after 217 to 270 s.

In the two `stall` cells the only relay between South and the witness is behind the thin uplink. What was queued there in the first second of the first fault is alone more than it carries in 10 s.

`1+1+1/uplink-thin@witness-1/restarted@north-1` used to stall for up to 45 s in about one seed of four.
The restarted node could be vouched for only by way of the witness, which counted as up to date, so no election by everyone was tried. One now is, once a throttled voter has kept an entry waiting for 4 s.
The stall is then under 5 s in 16 seeds of 16 (`TestARestartedVoterDoesNotWaitForAWitnessBehindAThinUplink`), at the price of one more epoch.
The shard's return home is then a third move, so the cell misses its `moves`. Nothing shows whether an idle link is still thin. We tried to put that move off for 48 s,
and took that back: seed 7350598 then failed, since a shard must be home within 10 s of the end of all faults.

Four more misses had causes of their own, which are mended: [dropped heartbeats](a-thin-witness-drops-heartbeats.md), [a starved relay](starved-relay-is-kept.md), [a return home over a thin link](going-home-over-a-thin-link.md) and [a crowd after a change of path](a-crowd-follows-a-change-of-path.md).

Thirteen cells were `no-end`, and we traced those of each kind. Most would never have ended, although the path could carry the backlog:

- A new epoch sent a laggard all that it lacked in one append. The path stopped counting as congested for a moment, so the leader gave up for want of progress, and the next queued it all again.
- Once a laggard had caught up, it took in every bet that had been waiting, up to 800 in a few entries. Their clients had given up before the path had carried them.
- A replica that could not answer for a long time forwarded its waiting calls again and again: 27,000 in one cell.
- A witness that could not reach South took no relay unless that called itself delayed, which an idle one does not.

## Fix
[Eleven rules](../what-the-matrix-missed.md), and the mending of [a late link](late-link.md), [a restart](restart-behind-a-laggard.md) and [a return home](handover-reach.md), ended about half of the misses.
[Finding a queue sooner and remembering it](thin-link-stops-every-shard.md), and the rules below, ended most of the `stall` cells, and nearly every stall that we followed now ends.

- A full replica that lacks over 64 entries is sent them in appends that start small.
- An owner that depends on a narrow path takes only what the next append has room for, in entries of that size. It does so from its election, or once a commit has taken a second.
- A replica that is held up forwards nothing while it lacks over 64 entries.
- A neighbour's link to the same site is presumed as thin as one's own. A congested path does not change to another relay in the same site that is known to be narrow.
- A node does not step aside for its links if a loaded node in the other region does no better.
- A shard whose owner was elected only to vouch for a restarted voter goes home once the slow voter is well. That was a third move for one fault.

The rest takes a full replica that may skip entries, and a transport that can withdraw frames. Where the laggard has the only ledger left, nothing could meet the 10 s.

`2+2+1/starved@north/starved@south-1` stalled for 10 to 19 s in 8 seeds of 96, even with [two causes mended](a-crowd-reaches-a-starved-voter.md). The waiting bets were forwarded to the starved owner in the first second,
before its path was known to be narrow. Rounds from the first overdue frame left 7 seeds, and rounds for every starved peer 4, and we kept neither. Since a starved owner [hands over after one stall](../changes-of-owner.md#a-starved-owner), none of 96 missed, and its test was cut to 12.
At `afabfe13`, 3 of the 96 miss again, with stalls of 10.2, 13.8 and 16.0 s. That is not traced. `TestAStarvedOwnerBesideAStarvedRegionStopsNoShardInAnySeed` is expected to fail.

Three more causes showed in the cells with a one-way cut and a thin uplink, and are mended. A neighbour inherited the tail that could not cross the thin link. A witness won again before a slow replica had stood.
And an owner gave up for want of progress, although its replacement was far behind. `2+2+1/one-way-cut@north:south/uplink-thin@witness-1` then missed in none of 8 timings, and in 2 before.
The two cells of `1+1+1/uplink-thin@north-1` with a cut between South and the witness missed in 1 of 10, and in 3 before.

`2+2+1/starved@north/dead@south` takes no bet for over two minutes in a few seeds of a hundred, and [once did in more](#three-misses-traced). In one that we traced, the new owner made 730 entries of the waiting bets at once, and its starved
neighbour, which every majority needs, acknowledged none. [Its test had passed by its seed alone](../simulation.md#tests-that-passed-by-their-dice).

With North dead, 48 shards of 2+2+3 at four bets a second each fill a link of 700 kbit/s to the witness site, and some shard waits for 10 to 25 s. Before each entry held a hash, that was so in
one run of four, and it is now in every run. At 1 and at 1.5 Mbit/s it is so in about one run of eight.

With those causes mended, one run at 700 kbit/s waited for 10.9 s, where it had waited for 18.2.

Real nodes [miss at 3 Mbit/s too](../sixth-check.md#a-thin-link-and-48-shards), in some runs.

Keys stay in doubt for as long as a thin link is offered more than it carries, since each resolve needs a record too, and takes turns with the bets. The outside check saw 11.8 s with North's links at 3 Mbit/s, and `chaos` 10.3 s with the witness dead and 5 Mbit/s.
In the simulator, 6,000 bets a second on the latter keep a key in doubt for 15.2 s. We built a rule that refuses all bets for half a second after any resolve was refused. That left 11.4 s, and would let resolves stop every bet, so we did not keep it.
`TestKeysInDoubtGetTheirTurnOnAThinLink` is expected to fail.

A suspension waits too, if large bursts of bets come as the link turns thin. With the witness dead, the regions are left 2 Mbit/s and offered twice what that carries, on four shards.
Each shard takes its bursts whole until its path is known to be narrow, and [a suspension must follow them](suspension-behind-a-thin-link.md). In one simulated run of each, the slowest took 4.2 s with bursts of 600 bets, 8.9 s with 1,200,
14.4 s with 3,000 and 18.9 s with 4,000. We tried nothing new: to take less of a burst on a path that looks wide would refuse bets when nothing is wrong.

The `stall` cells are chaotic. With other timings (`--seed 1`), about three more of the 44 worst cells miss, where nine did. Their stalls come from one entry that holds a failover's whole crowd,
made before the path is known to be narrow, or from an owner that steps aside in the first second.

An owner with a wrong clock [hands over to no starved region](an-outvoted-owner-keeps-its-shard.md), so bets with a `notAfter` wait for as long as both faults last. `TestAnOutvotedOwnerHandsOverToAStarvedRegion` is expected to fail.
Nor does it keep them at disks that take over a second to sync, which count as stuck and give the shard back. With the owner's region dead instead, bets wait for about 2 s, up to syncs of 1.15 s.
That bound was 500 ms at first. Without one, an owner whose own syncs stall keeps its shard beside a wrong clock, which stops every bet. `TestAnOutvotedOwnerHandsOverToDisksThatTakeOverASecond` is expected to fail too.

An operator ends the stall by mending either fault. `status` names the replica that is awaited.

## Test
CI plays the matrix, and fails for a miss that is not listed and for a listed one that has gone. A small machine plays only a sample of the pairs,
so `TestAPairOfFaultsThatLeavesASlowMajorityStopsNoShard` plays two of these cells, and is expected to fail. So are `TestARestartBesideAThinWitnessMovesAShardOnlyTwice` and
`TestASuspensionDoesNotWaitForALargeBurstAsALinkTurnsThin`.
`TestManyShardsTakeBetsOverAVeryThinLink` is expected to fail too.
`TestAStallEndsWhileItsFaultLasts`, `TestAStallOfAStarvedRegionEndsWhileTheOtherIsDead` (in its 48 seeds, although rarer timings still miss), `TestALongCatchUpStartsSlowly` and `TestARestartBesideASlowRegionMovesAShardOnlyTwice` pass.

## Cost
A long catch-up takes five to ten more round trips to reach its full speed, and so does a failover that has to wait for one.
Beside a slow region, a node that has restarted does not get its shards back from its neighbour until that region is well.

## Three cells that miss by their timing
A boot now waits for a packet before it speaks, which shifted the timing of every cell. Three then stalled for over 10 s, and joined `.ci/known-misses`. Each does so in some timings at `f1015449` too.

| Cell | Its stall | Timings that miss at `f1015449` | And since |
| --- | --- | --- | --- |
| `1+1+1/uplink-thin@north-1/cut@south:witness` | 15.0 s | 3 of 24 | 3 of 24 |
| `1+1+1/uplink-thin@north-1/one-way-cut@south:witness` | 15.0 s | 10 of 24 | 6 of 24 |
| `2+2+1/thin@north:south/uplink-cut@witness-1` | 10.6 s | 1 of 72 | 3 of 72 |

[Two remedies](../an-order-of-boots.md) failed. A third mended the last cell, but broke `TestAnOwnerIsElectedOverALateLink`.

## Three misses, traced
Each cell was played in 96 timings (`--seed 0` to `95`). These are the timings that missed.

| Cell | Miss | `f1015449` | `afabfe13` | With its remedy | |
| --- | --- | ---: | ---: | ---: | --- |
| `2+2+3/cut@north:south/wiped@north-1` | `moves` | 0 | 3 | 0 | A regression, mended |
| `2+2+1/starved@north/dead@south` | `no-end` | 6 | 11 | 2 | Older. One cause is mended |
| `2+2+3/thin@north:south/dead@witness` | `stall` | 16 | 14 | 8 | Older. The remedy was not kept |

**The third move.** A replica that a voter's report showed to have stood was left out of the poll, so that [a waking owner](../changes-of-owner.md#a-starved-owner) would not count on its vote. That also ended its head start.
With the regions cut, south-1 heard from a witness 1 ms before north-2's request came round by another. It stood at once, in a later epoch, and deposed the winner.
Such a candidate now stays in the poll, promised to itself: `TestACandidateThatIsKnownOnlyFromItsVoterKeepsItsHeadStart`.

**The stall without end.** Both nodes of North were caught up by the witness, so the path between them had been idle, and looked wide. When north-1 won a shard, north-2 forwarded its waiting bets three times: 1,262 in all, to a node that takes in 15 a second.
north-2 then won the other shard, and its first append waited 86 s behind them. Now, once some shard has had no sound owner for 5 s, bets go to a node that is short of CPU in rounds: `TestACrowdThatHasGatheredForSecondsGoesToAStarvedPeerInRounds`.
No ordinary failover lasts that long. The cost is that other shards' bets go to such a node in rounds too, which has not been measured on real processes.

We first counted those seconds by `Time.Awake`, which leaves out a starved node's stalls. That left 3 timings, and in one of them 2,354 bets went in one frame before the rule began.
In another, 270 were passed on in the first second after South died. In the third, the shard that went on first filled the path with new bets, and the other's catch-up got 2 entries a second. Those two causes stay.

**The stall of 12.6 s.** The regions had gone round their thin link by way of the witnesses. When those died, north-1 reached south-1 by way of its neighbour, over the same thin link. Only a return to the direct link remembers that it is thin.
So 22 waiting bets were forwarded again in one frame, which took 6.5 s. Without the witnesses a majority needs all four other voters, and the log to south-1 waited behind that frame and a dozen smaller ones.

| Remedy, for a path that leaves the third site for a relay beside a link that is known to be thin | Timings that miss | Median stall |
| --- | ---: | ---: |
| None | 14 | 6.6 s |
| Presume it narrow | 10 | 6.6 s |
| Presume it congested, and send it no old frames, as for the direct link | 8 | 6.0 s |
| The same, by what is known of any link to that site | 8 | 6.0 s |

The first two each mend the timing that CI plays, but then `2+2+1/thin@north:south/wiped@witness-1` misses its `wait` in that timing. It does so in 3 of 32 timings without them, and in 4 with either.
In the one that we traced, the wiped witness was not vouched for until the thin link had carried the owner's tail, at one entry a second, which took 19 s. To keep the remedy would have swapped one listed miss for another. Its code and test are in `442c8d95`.
With the first remedy, each of the ten stalls that were left had a frame of 6 to 24 bets on the thin link within a few seconds of the fault. Most of those were relayed. Some came from a new owner that had never loaded that link.

## What the marks hid
A marked loop used to stop at its first miss. [Once every seed was played](a-mark-excuses-any-failure.md), more misses showed.

- `2+2+1/starved@north/dead@south` still stalls for over two minutes in seed 92, one of the 48 that no test played. `TestAStallOfAStarvedRegionEndsInEveryTiming` now shows that.
- In `TestKeysInDoubtGetTheirTurnOnAThinLink`, the second seed broke *every call is answered within seconds*, which allows 5 s. We followed one such call. It waited out the line's 3 s, and then the replica's 2 s.
  A relayed one may wait 2.5 s instead. That is [a bug of its own](a-call-waits-out-the-line-and-then-a-replica.md).
- In `TestManyShardsTakeBetsOverAVeryThinLink`, some shard takes no bet for 24 s or more of the 25 in some seeds: in 2 of 10 before the changes of protocol 15, and 5 of 10 after. That is too few to tell them apart. So its mark has no ceiling on the length.

## One cell for another
The changes of protocol 15 dealt the matrix's timings anew. `2+2+3/thin@north:south/dead@witness` now passes in the timing that CI plays, with its cause unmended, and `2+2+1/cut@north:south/uplink-thin@witness-1` stalls for 13.2 s.
That one was added to the list. Its fault is older: of 48 timings, 2 miss at `88e2db18` (10.4 and 19.4 s) and 4 now (10.3 to 17.6 s), which is too few to tell apart. Leaving out the early resend of a lost append changes nothing in it.

In CI's timing, the witness takes the shard when its uplink turns thin, and hands it to north-1 four seconds later. That owner's grant then takes about 7 s to be acknowledged by the witness. We did not trace why, and tried no fix.

The same deal made `1+1+1/uplink-thin@north-1/cut@south:witness` stall for 11.4 s in seed 14, of the 16 that `TestAPairOfFaultsThatLeavesASlowMajorityStopsNoShard` plays. That case had no mark, and may now miss once, by under 15 s, so the test is weaker.
Of 64 timings, one misses at `88e2db18` (10.0 s) and two now (11.4 and 14.1 s), with a median of 3.6 s in both. It is not traced.
