# A failover inside the 400 ms

2027-01-05. This stands. [Early bids](changes-of-owner.md) have since been built. It overtakes the recovery times in [speed on separate machines](speed-on-separate-machines.md).

- **Decision:** a new owner takes each vote as an acknowledgement, and sends its first batch with its grant. With [a lease of 200 ms](lease-length.md), a failover is that lease and two round trips.
- **The number:** when a region dies at the peak, p99.9 of all bets is 350 to 392 ms in ten runs, where it was about 610.
- **Price:** a second way to begin a draft, and a model to check it. On separate machines it still takes up to 524 ms, and the markets that stay once reached 251.

Figures are our own, but for the 610 ms and the first column below, which a review gave us.

## Where the time goes
In ms after North dies, for the slowest bet. The witness is 50 ms away, and every majority needs it.

| | `26e6541` | Now, at best | What it waits for |
| --- | ---: | ---: | --- |
| The oldest bet is due | | −35 | Its answer was on its way back when North died |
| Reports begin | | 118 | They find the best log while the promises run out |
| A successor stands | 388 | 218 | The last renewal's 18 ms, and the lease |
| It is elected | 441 | 270 | A round trip, and two syncs |
| It decides | 498 | 270 | Nothing now. It was a round trip for the grant |
| The answer comes | 606 | 322 | A round trip, a sync, and then 10 to 30 ms for 8,000 waiting bets |

Clients try the other region after 120 ms, so their bets are waiting at South's replicas well before there is an owner.

## The first batch with the grant
The owner waited for its grant because its draft began from the ledger, and the ledger may hold only released entries. The last owner's final
batches are in the log but not released, and to decide without them would decide their keys twice.

| Option | Built | |
| --- | --- | --- |
| Apply those entries at once | By the review, for timing | Unsafe. If the new owner dies too, a third may replace records that were shown |
| **Put them in flight in the new draft** | Yes | They are then exactly like the owner's own batches that await release, which the draft already handles |
| Send entries with the request for votes | No | A loser's entries would make its voters' logs look newer than a log with committed entries |

If an inherited record's market is not in memory, or the ledger is far behind, or no majority agrees with the clock, the owner waits for its grant as before.

That alone saves nothing, because Raft sends a new follower one probe and waits for the answer. The review's sketch forged an acknowledgement from the voter's report,
which may be stale or unsynced. But a **vote** leaves after a sync, from a replica that takes no more entries from older epochs. So it now says where that log ends, and
counts as a true acknowledgement if that point is on the winner's log. This retired `startFromReports`, which forged a refusal.

[takeover.pml](../model/takeover.pml) checks both rules, and breaks without any of their four conditions. In the simulator three seeds in five decide before a grant is
released, and five planted bugs are caught. All that was before the first timing.

| `drill region-loss`, alternated in pairs on a quiet machine of 32 cores | `fault_p999_ms` |
| --- | --- |
| The lease alone (`f7e1764`) | 443, 406, 423 |
| And the first batch (`08eaf6d`) | 370, 379, 380 |
| The same, on another such machine | 363, 389, 392 |
| And routing, and standing when the promise ends instead of at the next tick | 351, 381, 357 |

The last timing was of `4f078c7` on such a machine, by `homeward drill SCENARIO --strict --duration 27s --fault-at 8s --outage 11s`. That is shorter than the
default 45 s, with the same ten seconds after the fault. Every run passed, audit included.

| Scenario | `fault_p999_ms` | Markets that stay: p99 in the worst second |
| --- | --- | --- |
| `region-loss --region north` | 374, 392, 375, 374, 358 | 178 to 182 |
| `region-loss --region south` | 366, 374, 372, 350, 380 | 178 to 181 |
| `region-wipe` | 370 | 180 |
| `region-pause` | 372 | 179 |
| `node-loss` | 318 | 107 |
| `owner-pause`, for 34 s: 13 pauses of 150 ms, which moved no shard | 239 | 234 |

The worst leaves 8 ms, so a busy machine misses the 400. On one that others were using, with a load of 24 to 69 on its 32 cores, the same commit gave 394, 415, 464 and 399,
438 for a wipe, 449 for a pause and 793 for a node; the 464 and the 793 failed `--strict`. After the paused region woke, one bet waited 547 ms, which we have not traced.

In the simulator one bet is answered within 335 ms in every layout, and a test holds that. It uses true clocks: with one that ran 4% slow, it gave 335.5.

## Markets that stay
Each region had three rented VMs of 4 cores, with packets of 1,500 bytes. Every run was a first loss after a fresh start: 40 s of the peak, North cut off and then
powered down, a storm of retries, and North started again after 14 s. The cut took about 100 ms to reach every machine. These VMs differ by a factor of two from one set to the
next, so compare only rows with the same letter.

The witness is sent next to nothing in health. `ss` showed its connection with a receive window of 82 KB and a congestion window of about 110 KB when the hot shard's
800 KB arrived. That took three or four round trips, and the bets of the markets that stayed were in the same queue.

| | The backlog goes | Witnesses | `fault_p999_ms` | Markets that stay: p99 in the worst second |
| --- | --- | --- | --- | --- |
| A | With the rest (`9cd6478`) | 1 | 433, 396 | 190, 178 |
| A | | 3 | 508, 456 | 256, 186 |
| B | With the rest, and a wide receive window | 1 | 726\*, 591\*, 465 | 395†, 293†, 329† |
| B | | 3 | 1,343\*, 863\*, 508 | 284, 263, 232 |
| B | On the bulk channel, cold | 1 | 735, 536 | 220, 200† |
| B | | 3 | 640, 1,156\* | 198†, 244† |
| C | With the rest, and a wide receive window (`5910938`) | 1 | 717‡, 451, 437 | 255†, 253†, 218 |
| C | | 3 | 480, 451, 443 | 302, 431, 213 |
| C | **On the bulk channel, warmed** (`169ee42`'s change, on `5910938`) | 1 | 429, 443, 361 | 187, **251**, 215 |
| C | | 3 | 524, 401, 437 | 207, 227, 242 |

\* The SDK held bets back: see below. † In the return, not the loss. ‡ The witness had the longest log of eight shards, and led first.
Every audit of A and C passed. Five of B's ten had not finished when we stopped the machines, and the others passed.

We expected the receive window to be the whole cure, since a second loss had never been as slow as a first. It was not enough. A channel of its own protects the markets
that stay, but it is colder still. So when a witness's live channel gets busy, which is 60 ms after a region dies, the node sends 200 KB of padding on the bulk one.
It does so [at most once a minute](bugs/padding-fills-a-thin-link.md). The padding has four round trips to widen the window, which would otherwise be spent waiting for the lease. We did not try to grow the heap in advance.

The aim was 250 ms in every second, and one run of the six missed it by 1 ms. Three more were within 35 ms, so there is little slack on such machines.

## Two faults that the runs found
- **The rule for load took a failover for overload.** Retries are answered at once with or without an owner, so the SDK never saw the shard fall silent. It held back the bets
  that were due 200 to 650 ms after the loss, for up to 1.6 s. The rule now comes into force only while *late* answers keep coming.
- **A region's return cost some bets 500 ms.** The owner drops what a far-behind replica forwards, and judged that by its last acknowledgement. A replica that had just caught up still
  looked far behind. A forward now says how much its sender had applied.

## Not done
- **Asking for votes before the promise ends.** The request would reach the witness as its own promise ran out, which saves about 19 ms. But the candidate could not yet enter the new epoch,
  or an owner that was only paused would be deposed. So it would ask in an epoch that it had not saved, and that needs its own model.
- **The log of a shard that has left home** shares the bulk channel with relayed frames, and is not sent again when its path changes. Raft repairs that, more slowly.
- **A lease that has grown** takes some seconds to shrink, so a death soon after a stall is slower by up to twice that stall.

## Decide again if
The witness is further away than about 60 ms, or a hot market is much hotter. Early requests for votes are then the next thing to build.
