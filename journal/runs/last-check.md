# The last check, with funds

2027-01-05. A record, and no decision. Somebody who had not seen the source wrote a client and a checker from the brief, the documents and the schema alone. Two clients sent the peak: 60,000 bets a second, open loop, on 200,000 markets, with
25,000 on one. Three in ten were funded, some from poor accounts. Beside them went retries, resolves, deposits, withdrawals, payouts, freezes, suspensions, reads and a reader of the feed.
The checker caught all 37 corruptions planted in a copy of a clean record.

**In 136 million bets, none was lost or doubled, and no money was made, lost or overdrawn. One read named the wrong epoch, and the limits on time were missed.**

## Runs

| Where | Build | Witness nodes | Bets | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| One machine, not quite quiet | `71c3975` | 3 | 14 M | Each kind in turn | Misses 5 |
| One machine | `71c3975` | 1 | 14 M | Chains | Misses 5, 6 |
| One machine | `eba2125` | 1 | 14 M | Chains | Misses 2, 5, 6, 7 |
| One machine | `eba2125` | 1 | 8 M | Lasting slowness | Misses 1, 2, 6 |
| One machine | `eba2125` | 1 | 14 M | Each kind in turn | Miss 4 |
| One machine, not quite quiet | `312199f` | 3 | 14 M | Chains | Miss 5 |
| Eleven machines | `eba2125` | 3 | 15 M | Power cuts, loss, cuts, a slow disk, a wipe | Miss 5 |
| Eleven machines | `eba2125` | 1 | 15 M | The like, and an old disk | Misses 3, 5, 6 |
| Eleven machines | `eba2125` | 3 | 14 M | Returns under loss, a full disk, a wrong clock | Passed |
| Eleven machines | `eba2125` | 1 | 14 M | The same | Passed |

The separate machines had packets of 1,500 bytes, and their speed varies. The senders were never over 80 ms late.

## Misses

1. **One owner read stated an epoch that its node never owned.** A starved owner of epoch 1 answered as authoritative in epoch 2, which was another node's. Its contents were right.
2. **A starved region is worse than a dead one.** With its three nodes running a tenth of the time, requests waited 10.1 and 11.5 s, though the other region and the witness were well. Its nodes were late to step aside.
3. **A region's return under 1% loss stalled the hot shard,** with waits up to 10.9 s. That was one return in five. How much time the servers lost to their hosts then was not recorded.
4. **With a region dead, one witness node and a starved survivor,** a request waited 10.2 s. The documents admit this kind.
5. **Markets that stay passed 250 ms in the worst second:** 266 to 306 ms in 5 of 13 deaths on one machine, and 281 to 370 ms in all 5 on separate machines. Over eleven seconds only two missed, at 272 ms.
   It was always the client in the dead region, and mostly funded bets. That client waits 120 ms before it tries elsewhere, and uses a silent node for 250 ms. The other client never passed 220 ms.
6. **From 3 s after a fault, p99 was over 400 ms:** 3 to 7.5 s in three of five starvings of a region, and 578 ms (funded: 1,143) under 5% loss.
7. **Five records were stamped 384 to 483 ms before they were sent,** by a starved owner. The checker calls that wrong. It is probably the schema's exception for a disputed clock.

Before any fault, p99.9 was under 400 ms in every run. Over whole runs, with a fault every 10 to 20 s, it was 0.45 to 10 s.

## What we mended, and the check again

| Finding | Fix |
| --- | --- |
| 1 | An owner read is refused if its server has stepped down meanwhile (`9fb1d1c`). The referee now checks the epoch, and finds the old fault at seed 28 |
| 2, and most of 6 | [A stop in the middle of a turn counts as lateness](../one-view.md#a-starved-node-that-found-itself-punctual) |
| 3 | [A moved shard's bets leave the channel that relayed catch-up takes](../failover.md#a-return-by-way-of-the-witness) |
| A region that came back left new bets unanswered for 2 s | [Its backlog is no longer taken for congestion](../congestion.md#a-backlog-is-not-a-queue) |
| 4, 5 and 7 | Not mended. The fifth is now among [what our figures deny](../../docs/promises.md#what-our-own-figures-deny) |

The same plans were then run again, unchanged. `5d1e546` and `7f9cc68` are the same program. **No run had a wrong answer, and only two of them passed.**

| Where | Build | Witness nodes | Faults | Result |
| --- | --- | --- | --- | --- |
| One machine | `7f9cc68` | 1 | Lasting slowness | Passed. A starved region held a bet for 4 s at most |
| One machine | `7f9cc68` | 1 | Chains | Markets that stay: 287 ms, once |
| One machine | `7f9cc68` | 3 | Each kind in turn | Markets that stay: 251 ms, once |
| Eleven machines | `5d1e546` | 1 | Returns under loss, a full disk, a wrong clock | Passed. A return held a bet for 1.7 s at most |
| Eleven machines | `5d1e546` | 1 | Power cuts, loss, cuts, an old disk | Markets that stay: 385 to 516 ms. p99 was too high under 5% loss, and for funded bets at a return. The longest wait was 4.3 s |
| Eleven machines | `5d1e546` | 3 | Power cuts, loss, cuts, a slow disk, a wipe | **The hot shard stopped, and needed an operator.** Markets that stay: 255 to 659 ms. p99 was too high under 1% loss with jitter |
| Eleven other machines | `7f9cc68` | 3 | The same. It was meant for `b54878c`, and does not cancel the row above | Markets that stay: 288 to 500 ms |

**The stop.** A wiped node had not caught up on the hot shard after 40 s. In two other runs it took 11 and 16. Then North died, and then the node's neighbour. That is [a case in which we wait for an operator](../../docs/promises.md#when-homeward-waits):
1.2 million requests went unanswered until the `recover` that `status` gave was run, which took 3 s and lost nothing. The fault was that the window stayed open for so long.
The replica was gaining only 150 entries a second. A follower gets one read of the log at a time, and those were of 64 KB. We think that each took about 30 ms on those busy machines, which is hardly more than the hot market writes.
**This is not mended.** We built reads of 256 KB (`b54878c`), and took them out again: a backlog that fits one read then goes on the live channel, and two scripts fail.
In one run of the same plan with them the node caught up in 12 s, which shows no gain. No answer was wrong, and markets that stay had 296 to 378 ms. Reading one chunk ahead may be the better cure.

## Covered, and not

Covered: exactly once in both regions; retries, other terms and resolves; positions, epochs and escrow; the sites in `durableIn`; owner and local reads; suspensions, reopens and deadlines; true reasons for rejections;
the feed; overdrafts, refunds, credits, freezes, statements and the sum of all money; and the limits on time.

Not covered: backups, `recover`, changes of members, upgrades, tokens and hostile clients, JSON calls and the SDK, `GetBet` and its like, bulk commands and voids, blanket suspensions, huge bets, rot in a running node,
`stand_in_after = "never"`, the leases themselves, and the 250 ms during packet loss. Order in time is checked within each client, not between the two.

## Changes to the check after a failure

- "Markets that stay" first meant those homed in the surviving region. Three deaths were blamed wrongly: the logs show that those shards were away from home. It now goes by the owner when the fault began, and prints the old figure too.
  One of us read that change, and found it right. It is stricter than a drill's figure, which also excuses a shard that moves needlessly.
- The first planting caught 35 of 37, because its record, a trial on two cores, already missed those two limits. It was repeated on a clean record.
- Two plans were added to look into misses 2 and 3, and more of the machines' load is recorded. No limit, workload or seed was changed.
