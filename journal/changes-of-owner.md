# Changes of owner, near their roofline

2027-01-10. **Stands.** It adds to [a failover inside the 400 ms](failover.md) and [when a shard goes home](going-home.md).

- **Decision:** votes are asked for before they can be given, and given to an heir before it asks. A starved owner leaves after one stall. A shard goes home only outside a burst, and over links that have carried its load.
- **The number:** in the simulator, a failover takes at most 315 ms where it took 335, and the slowest bet of a move home 79 ms where it took 115.
- **Price:** two kinds of vote that Raft does not have, each with a model. A pause of over 170 ms now always moves a shard, where it did by chance. A region with a thin way out keeps that full.

## A failover
In ms after North dies, with the witness 25 ms away. The last renewal left up to 25 ms before the death, and this is the worst case.

| | Before | Now | It cannot be sooner, because |
| --- | ---: | ---: | --- |
| The successor asks for votes | 220 | 180 | |
| Its promise ends, and it stands | 218 | 218 | The lease must bear a pause of 150 ms, a period of 25 and a tick |
| The witness's promise ends, and it votes | 245 | 225 | The same |
| It is elected, and decides | 272 | 252 | The vote must cross |
| With a deadline, it decides | 322 | 252 | |
| The first answers | 325 | 305 | The batch must reach the witness, and its acknowledgement return |

The oldest bet was due about 22 ms before the death, and p99.9 leaves out the first 14 ms of such bets. So the roofline of `fault_p999_ms` at the peak is 288 to 313, by the phase of the renewals.
Clients have sent their bets to South again after 120 ms, so the resend is not on the way.

| Option | Built | |
| --- | --- | --- |
| **Ask before the promise ends, in an epoch that is not yet saved** | Yes | 20 ms. Voters already held a request until they were free, so older builds take part. `early.pml` finds a lost entry without either of its rules |
| **Ask for the time with the votes** | Yes | 50 ms for bets with a deadline. It first failed at three phases in 24: a heartbeat that came just after the answer moved the moment of the reading back by a millisecond |
| A lease of 175 ms, renewed twice as often | No | 19 ms on average, for twice the renewals and no slack in a pause of 150 ms |
| Send the first batch before the election ends. The witness knows that its vote is the last one needed | No | 33 ms. The candidate and its neighbour would have to hold entries outside their logs, which the Raft library cannot |

## A hand-over
The owner stops at 0. A bet from the heir's region may have left 18 ms earlier, and is dropped.

| | Before | Now |
| --- | ---: | ---: |
| The heir hears, and stands | 18 | 18 |
| It is elected | 57 | 22 |
| The bets in its own region are answered | 94 | 59 |
| Those that wait in the other have been forwarded, and are answered | 112 | 77 |

Every voter hears of the hand-over, so it votes at once. In five timings of 2+2+1 the slowest bet waited 74 to 79 ms. At first two of those took 115: a neighbour's report of the new epoch
overtook the end of the log, and the heir stood in the epoch after it.

Two cases of 2+2+3 are slower. Bets that the old owner had in flight take up to 110 ms, since a new owner names no partner until it has had a report. With a deadline, those that were waiting for its clock take 152.
We did not build forwarding to the heir before it is elected, which would take 35 ms off the second. A hand-over between neighbours still waits for the other region's votes.

## A starved owner
`homeward fault slow` stops a node for 180 ms in every 200. That is just short of a lease, so the owner woke, renewed, and stalled again before it stepped aside.
These are the slowest bets in the first 3 s, in the simulator, in six timings before and ten after.

| | One node | A whole region |
| --- | --- | --- |
| Before | 285 to 510 | 459 to 683 |
| It steps aside after a pause of 175 ms, if its lease has lapsed | 181 to 383 | 311 to 755 |
| **After 170 ms, whatever its lease. Nobody waits for a rival that has missed two reports** | 181 to 362 | 311 to 437 |

A clock that ran 4% slow made the 180 ms look like 173. And South gave a head start to North's other node, whose last report looked sound. The owner acts only if a replica elsewhere is seeking a successor, so a pause of every node moves nothing.
It [steps down if it can](leaving-a-slow-region.md#a-starved-owner). With the witness dead it cannot, and hands over if such a replica has its whole log.

An owner that woke from a long pause could also depose its successor, since it counted on a vote from a report that had waited in its socket. That replica now counts as promised to itself.
At first it was left out of the poll. A rival then lost sight of the better candidate just as that one stood, gave it no head start, and deposed it: see [the matrix's misses](bugs/pairs-miss-the-limits.md#three-misses-traced).

## Going home
**In a burst.** A node compares the bytes that its logs take now with their average over 20 s. Half as much again is a burst, so one of 2.5 times the peak holds shards back for 12 s, and any load that lasts becomes the usual one.
The verdict lasts 2 s longer, since the logs also slow down when a burst is too much. In one big day a shard went home in a burst's last and worst second, and we take that for the cause.
We did not build a limit on the rate, since no node knows what it could carry. A shard also waits while the heir's node is catching up, or the path to it was lately full.

**Over a thin link.** A link that is thin both ways keeps its region behind, and no shard went home over one. But if only the way out is thin, the region keeps up, and its idle links look well.
In the simulator the shard then moved 3 to 7 times in a minute, and most returns cost bets 0.7 to 1.4 s. On real processes one cost 2.4 s.

| Option | Built | |
| --- | --- | --- |
| A longer doubling | No | A shard must be home 10 s after the link is mended |
| Move the smallest shard first | No | It fits, and proves nothing of the hot one |
| **While a node has stepped aside for its links, it sends back every entry that it takes** | Yes | It is well again once that has made no queue for 1.5 s. The shard moved once, at every rate from a tenth to one and a half times the peak's log |

The echo is about what an owner would send. At 2.2 times the log it passes, and the shard still moves up to 7 times, since a stand-in then adds a third copy.
While the link is thin the echo keeps it full, so the witness stands in. It stops while any shard has no well owner, since that shard may need the link.

Two more causes showed only on real processes, in `drill region-thin --scale 0.15`. Each figure is p99.9 in a second, from one run on a busy machine.

| | While the link is thin | As the shards go home |
| --- | --- | --- |
| Before | 220 to 2,380 | |
| With the echo | 225 to 640 | 140 |
| And a region that has stepped aside names no entrance | 140 to 165 | 580 |
| **And the bets of a hand-over are not rationed as a crowd** | 110 to 145 | 170 to 195 |

Clients had gone on sending bets to the thin region, which dropped some. And for a minute after any path had been narrow, a replica without an owner passed on one bet in its first round. The rest waited 500 ms to be forwarded again.

**Just after starving.** We could not make bets wait for 2 s there, in the simulator or on real processes at up to 33,000 bets a second. A starved region's paths are found narrow too, so that rationing may have been the cause.

## On real processes
`c8d31c11` against `b418422d`, alternated on a quiet 32-core machine, under the newer build's load. That pair differs in much else too, such as how a region catches up.
Three drills ran at once, on 9 to 14 cores each, for 17 to 25 s at the peak. All but `region-loss` had 20,000 markets. Each figure is p99.9 in ms, from one run.

| | Before | After |
| --- | --- | --- |
| `region-loss`: around the loss | 365, and two runs that did not finish their audit in our 48 s | 347\*, 343, 357 |
| Its worst second | 390, 381, 367 | 364, 363, 374 |
| The worst second of going home | 151, 140, 146 | 131, 103, 95 |
| With `--not-after 5s`: around the loss | 470 | 372 |
| `node-starve`: the worst 10 s | 338 | 316 |
| `region-starve`, at 60,000 and at 100,000 a second | 952\*, 578 | 363, 372 |
| `region-thin`, from 3 s after the fault | 7,791\* | 210 |
| Around that fault | 7,791\* | 2,304 |
| `return-in-burst`: outside the burst; around the second loss | 354\*; 353\*. Every shard went home in the burst | 335; 373. None did |

\* The run was void. Every audit that finished passed.

**`region-loss` misses its goal of 330.** The other shards serve 92 to 97 ms after they stand, where the roofline is 87. Those of one node, which we take for the hot market's, need 121 to 146: up to 30 ms more to be elected,
and 20 more for their first release: see [the backlog](#the-backlog). The election itself takes 35 to 40 ms, where it took 57 to 75.

## The backlog
A log of every turn showed where the hot shard's time went. Its new owner decided all 9,000 waiting bets in the turn of its election, and nothing leaves until a turn ends.
So the witness acknowledged them together, and one more turn applied and answered them together. It now gains 512 on them in each turn, oldest first. These are from one run each, at the peak, in ms after the election.

| | Before | Now | The other shards |
| --- | ---: | ---: | ---: |
| The first batch leaves | 13 | 3 | 4 |
| Its answers leave the loop | 93 | 63 | 59 |
| The oldest bets reach their clients | 104 | 73 | 61 |
| Those that first went to the dead region do | 108 | 81 | 61 |

Bets with deadlines took 79 and 87, and none waited for a second reading of the clocks. None was looked up on disk.

`region-loss` still misses its 330. One audited run, with 10,000 markets and other work at the lowest priority, had 356.
What is left is mostly the lease, and its phase: the election came 236 to 256 ms after the death. We did not build a promise that runs from the owner's last entry instead of its last renewal.
That would gain 22 ms on average, and leave a pause of 150 ms almost no slack.

In a hand-over, we tried naming a partner with the grant. The slowest of 10 seeds stayed at 81 ms, so we did not keep it.

## Voting before standing
A replica whose promise ends may stand although it holds the request of a rival that has won. `843c9f93` has it consider that request first, which mended three cells of the matrix with two faults each.
Its timing showed two older faults, which are mended: [a starved owner's heir](leaving-a-slow-region.md#a-starved-owner), and [a thin witness](bugs/detours-crowd-a-thin-witness.md).

We tried `802cff91` without that one line of `tickElection`, and did not keep it. Its other timing showed two failures that the line probably only hides.
Seed 187 found [a debit dated in the future](limits.md#whose-clock), which is mended. `TestStoresThatHangForgetAndLie/42` could not restore from a store, since a piece failed its checksum.
Nothing was lost: the piece was the last of a history that a salvage had given up, which no node would ever mend, and its epoch could not be read. A receipt for the same head now gives that epoch.

## Decide again if
The witness is so far away that 40 ms no longer covers the way to it, or bursts last for longer than 12 s.
