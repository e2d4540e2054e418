# A hostile review of everything but funds

2027-01-05. A record, and no decision. Somebody who had written none of it read what had changed since `26e6541`, most closely from `4f078c7` on, attacked it, and planted bugs in it.
[Funds had a review of their own](review-of-funds.md).

**No wrong answer was found. Three stalls were reproduced and mended, and one is only shortened. The quick tests caught 11 of 34 planted bugs at the first try.**

## What was found

### With old disks in every site, elections went round for ever
An outside check copied all three sites' disks under load, one after another, and later rolled every node back. The witness's copy was the newest. It had the longest log,
so it won the election by everyone. But it had trimmed entries that neither region had, so it could commit nothing, stepped down, and stood again: 164 epochs in four minutes.
`status` said that the nodes would elect by themselves, and that no bet was lost.

The rule was there already: a **stranded** witness does not stand (`core/shard/recover.go`). It applied only once an operator had run `recover`. Since `61d0c62` it always does.
After 2 s the witness says why, `status` says that bets are lost, and `homeward recover --accept-loss` goes on without naming a node. To name the witness was the other way, but the
regions could then elect before it had given up its log.

The script `old-disks-in-every-site` and `TestOldDisksInEverySiteWaitForAnOperatorToAcceptTheLoss` hold that. Of 60 further scripts, with the disks of three layouts copied in random order, 38 waited
and then recovered, and 18 elected by themselves. In 4 the referee stopped the run, because a region won without an answered entry. None went round.
**Unless the witness's copy is the newest, nothing can tell that every disk is old,** and the cluster goes on without the later bets.

### A follower far behind a hot shard never caught up
A throttle ends when its window reaches 1 MB, and the window grows from what was last sent. Old entries come 64 KB to a read, so it never got there, and the follower was sent 64 KB
in each round trip for as long as the load lasted. Since `42fb658`, on a clear path, such an append stands for the whole window.

On `homeward dev --shards 1 --nodes 2`, with 40,000 bets a second on one market, south-2 got 2 Mbit/s for 6 s. These are single runs on a busy machine.

| Entries that south-2 lacked, after the link was healed | 3 s | 9 s | 18 s |
| --- | --- | --- | --- |
| Before | 883 | 1,145 | 1,549 |
| After | Caught up | Caught up | Caught up |

### The rule for load shut a healthy path for minutes
Random histories of load and stalls were played against `api/admission` alone. Each ended with a load of at most half of the capacity.

| | At first | With `0c6cc14` |
| --- | --- | --- |
| A constant path of 95 ms, 1,000 histories: still refusing after 4 s | 22, some for three minutes | 3, for up to 10 s |
| A path that changes too, 1,500 histories: still refusing after 6 s | 33, for up to 194 s | 19, for up to 69 s |

The first answers after an idle time count as having waited next to nothing, and the window took that for the path's wait. That is mended.
**The second row is still a weakness.** If the path grows from 45 to 100 ms just as the load grows from 1,000 to 5,000 a second, most bets are refused for 17 s.

## Planted bugs
Each was played against the tests of its package and, in the core, the scripts. Seeds and the matrix were not used, and would have caught some more.

| Where | Planted | Caught at once | Caught now |
| --- | --- | --- | --- |
| Batched changes to the registry, and their gate | 6 | 1 | 6 |
| Returns home, elections, trimming, catch-up | 9 | 3 | 8 |
| Paths, routes and the feed's relay | 8 | 3 | 5 |
| The cache of totals | 3 | 1 | 1 |
| The rule for load, hedges and the memory guard | 8 | 3 | 5 |

Of the nine that were left then, two have a cell in `TestCellsThatEachNeedOneRule`, which was not played, and one changes nothing but the memory used. The other six have since got a test each:
a node's shards share one budget for totals, the feed is relayed only once the protocol allows it, a hedge that loses does not refill their budget, only bets draw on it, a link forgets
its last frames when its peer restarts, and a replica's window has `OfferedAgain`. The last checks only the setting, and `api/admission` tests its effect.

## Suspected, and not reproduced
- Two peers that were each other's relay would keep each other congested. No such pair arose in 1,500 seeds.
- The bound on answers that are left to net/http counts streams less handlers. Streams that were reset while their handlers run lower that count. The memory guard stands behind it.
- The simulator now starts at the newest protocol, so no seed plays the single changes to the registry that a cluster makes during an upgrade.

## Changes to fault tests
Every change to a referee, script, limit, audit or verdict since `73b537c` was read. These were looser than what they replaced:

| Commit | What was loosened | Now |
| --- | --- | --- |
| `143c78c` | After one fault, the referee excused any damaged index on that machine for the rest of the run | The fault syncs its copy, and nothing is excused (`fd9eded`) |
| `0a3f939` | A missed catch-up was excused in every slow cell | Only behind a thin link or a starved node. The other 156 cells pass, plain and funded (`b085099`) |
| `33bfb79` | A step in funded bets' wait became a ramp | Both are played (`b085099`) |
| `7616332` | A funded example's stalled bet could end in any way | It must be accepted or aborted (`b085099`). A plain one must be accepted, as before |
| `43b39a6` | A cell was dropped from `TestCellsThatEachNeedOneRule` | **It still misses:** `2+2+1/thin@north:south/uplink-cut@witness-1` stalls for 10,084 ms. The matrix plays it as a known miss, as it did before |

## A second look
This one read `d7c1e7a` and the changes from `474cd56` to `ef7f5a7`. **It found no wrong answer, and three defects in the SDK's line of held-back bets, which are mended.**

- **In a lasting overload no bet was answered.** Room went to the oldest bet, which was about to reach its deadline. It was sent, ended in doubt, and freed its seat for the next such bet.
  A bet now loses its place once it has less than the window's budget left.
- **A large backlog left seats idle.** A bet that was woken waited behind the alarms of all the others. It now goes ahead of them.
- **`MaxInFlight` did not bound the line.** A bet that had ended stayed in it for as long as an older one waited. It now leaves at once.

| The real SDK against one queue | By timers | At `ef7f5a7` | Now |
| --- | ---: | ---: | ---: |
| 2,000 bets a second at a shard that takes 1,000, with 1 s of patience: answered a second, in simulated time | 390 to 490 | 0 | 1,000 |
| 250,000 a second for 3 s at one that takes 20,000, on two cores: answered in the worst second, in four alternated runs | 18,300 to 19,400 | 6,200 to 14,200 | 16,500 to 18,500 |

These are left as they are:
- With 300 ms of patience, which is less than the budget, the first row is 0 in all three columns. A bet that is given up frees its seat while the shard still works on it.
  That queue refuses nothing, where a node would. A funded bet's budget is 1.56 s since `8fe64f1`, so it has no place in the line with a shorter deadline.
- The line knows nothing of `notAfter`. In a lasting overload, bets whose `notAfter` is well before their deadline would all be sent too late. This was not played.
- `474cd56` was for the SDK, but replicas have `OfferedAgain` too. So in a surge they now aim at half of their budget, and not three tenths. This was not measured.

These attacks failed:
- A peer's copy is read only while the damaged segment still holds that entry. Such a segment takes no more appends, so a replacement always lies in another.
- After 96 total power cuts with slow disks, late links and held-up bids, the longest wait for an election was 3.7 s with `9bc3372`, and 11.5 s without.
- `ef41513` takes a dead replica to have the log. Twelve cells of three faults, with one replica lagging, one dead and the owner slow, ended alike with it and without.

**The quick tests caught 6 of 18 planted bugs at the first try, and now catch all.** Seeds and the matrix were not used.

| Change to a test | Verdict |
| --- | --- |
| `9bc3372`, the test of a split vote | It passed without the rule, since the rival's first message looked like a restart. The rival is now heard first |
| `3f81445`, voters' reports now say that they are vouched for | As strict: the same time-outs are required, and the other case has a new test |
| `ef41513`, a new cell | Stricter |
| `505d5d5` and `c79ad38`, 988, 989 and then 999 records in `funds-admitted-before-the-debit` | As strict: the count is still exact, some bets must be refused, and none of those debited |
| `892d5fc`, the referee hears of a bid that left late | As strict: it allows only votes for a unanimous bid that was really sent. A vote or an acknowledgement that leaves late is not judged, as before |
| `4c31224`, the audit's test left out the reasons of funds | Undone in `cc2bced`. One reason has a test of its own, and nothing is skipped |
