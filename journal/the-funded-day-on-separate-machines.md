# The funded day on separate machines

2027-01-10. **Four machines of 8 cores a region kept the funded day's 10 s in one run of two, and so did six. Eight kept it in both, and three did not in their one. The hot market's owner sets the limit, so which machine that is matters more than how many there are.**
Every run missed the day's other limits, and the drill called each audited one void.

## The questions
One machine of 32 cores [cannot carry the funded day](where-the-time-goes.md#the-funded-day): its calm takes 25 of them. So it cannot say either of these.

1. Why is less decided in a catch-up or a rebuild than in the calm, when no node is short of cores? Four machines of 8 cores a region are the fewest that have carried the calm.
2. What is the smallest cluster on which no bet of that day waits for 10 s? If none does, what stands in the way?

## The setting
It is [the earlier one](a-machine-for-each-node.md#the-setting), with three machines for the load: `homeward drill big-day --cluster cluster.json --funded --accounts 16000000 --seed 7`, and defaults.
A loss was `SIGKILL`, of North at 32.5 s and of South at 82.5 s, whose disks were then emptied. Each was back 10 s later.

- **The hosts took up to 5 of a VM's 8 cores,** from other VMs in each run. That decides more than most changes do, so only runs on one set of VMs compare, and those poorly.
- **Runs 1 to 8 had counters** added to the program, which were not committed, and were profiled.
- **An audit takes three to six minutes,** and 28 GB, while the whole cluster is rented. So only the runs that say so had one. For the others, a wait is the worst second's p99.9 on any of the load's machines, which is a little under the longest.
- Three more runs never began, since the accounts were not open by `--start`. That takes 65 to 165 s.

## The last runs
They followed each other on one set of VMs, the better half of those that we were dealt. Each smaller cluster kept the ones that had lost least to their hosts. Each finished audit passed, with nothing left undecided. Times are in seconds.

| Nodes a region | Build | Cores stolen | Longest wait | p99.9 | Accepted | µs a bet | Longest in the first burst; after North's return; at South's loss; in the rebuild |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | --- |
| 8 | `88e2db18`, unaudited | 9.1 | **19.6** | | | | 6.6; 12.1; 11.4; 19.6 |
| 8 | `9517dc22` | 10.1 | 6.9 | 6.4 | 91% | 204 | 5.3; 6.9; 6.8; 4.9 |
| 6 | `9517dc22` | 9.4 | 8.1 | 7.6 | 91% | 181 | 6.5; 8.1; 8.0; 3.4 |
| 4 | `9517dc22` | 3.6 | 7.2 | 5.8 | 92% | 143 | 2.1; 4.4; 7.0; 7.2 |
| 3 | `9517dc22`, whose audit we cut short | 3.9 | **20.5** | | | | 8.5; 5.3; 20.5; 20.4 |

Runs 6 to 8 below had nearly the same code, on other VMs: 7.1 s on eight, **11.2** on six and **14.5** on four. So four leave nothing to spare for a slow machine, and eight may.

## The runs that traced it
Rates are in thousands a second, from 94 to 110 s: South is being rebuilt, and 100 are offered.

| Run | Nodes a region; set of VMs | Build | Cores stolen | Decided | Accepted | Relays repeated | Sweeper's lookups | Longest wait, s |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 4; A | `9b7aa57e` | 3.6 | 95 | 54 | 20 | 42 | 100, when we stopped it |
| 2 | 4; B | `1e1fa4a1`, with [doomed bets](doomed-bets.md) | 4.9 | 85 | 44 | 70 | 35 | 37, when we stopped it |
| 3 | 4; C | `3a4b54be`, and no copies are started | 6.6 | 113 | 82 | 13 | 5 | 31 |
| 4 | 4; C | `3a4b54be` | 6.2 | 102 | 78 | 9 | 4 | 22 |
| 5, audited | 8; D | `0d4696b8`, and the neighbour takes bets that waited in a line | 8.7 | 81 | 66 | 22 | 36 | 33.4 |
| 6 | 8; D | `3e3c43ca`, and it takes those that queue beyond it too | 9.0 | 101 | 100 | 3 | 3 | 7.1 |
| 7 | 4; E | `29ba88e9` | 2.1 | 111 | 101 | 5 | 3 | 14.5 |
| 8 | 6; F | `29ba88e9` | 1.3 | 101 | 101 | 11 | 10 | 11.2 |

## Why less was decided
### The hot owner was also its market's only entrance
The replica that takes a funded bet asks for its debit, holds it, answers it and settles it. With both regions up, the far one does that for half of the hot market's bets. With one down or being rebuilt, every route led to the owner.
In run 3 an owner decided 82,000 a second while it took 44,000. Alone, two others decided 53,000 and 61,000, and took 51,000 and 58,000. Their turns took 12 to 20 ms, beside nodes whose turns took 2 to 6.

**Now an owner that is behind leaves such bets to its neighbour,** which forwards them paid. To see past the hosts, one run changed the rule every 3 s, with South wiped, 3 million accounts and `--scale 1.25`. Each figure is the mean of 14 or 15 spells behind a backlog.

| The neighbour takes | Decided, thousands a second | Accepted | The owner's turn before the first burst, ms |
| --- | ---: | ---: | ---: |
| Only what enters there | 122 | 80 | 16 |
| Also what other nodes relay | 137 | 85 | 15 |
| **Also what enters at the owner** | 130 | 89 | 8 to 9 |

Each spell inherits the queues of the one before, so the last two cannot be ranked by this. We chose the third for its short turns. Such a bet takes a third round trip for the clocks, so the rule applies only to a busy market's bets that are already delayed.

**At first "delayed" meant only a wait in the line, and that failed in run 5.** Each node lends a shard 8,192 places. With 16 entrances that is seconds of the owner's work, so no line formed. Bets timed out after their debits, the sweeper
asked about each, and the owner fell from 41,000 a second to 28,000. Late answers now count too. Run 6 had that on the same VMs, but its hot owner also lost 1.5 cores and not 2, and it had `1c3d2459`.

### Copies of relayed calls
[A bug](bugs/relayed-calls-were-started-again.md). It made run 2's collapse: up to 273,000 copies a second, turns of 100 ms, and changes of owner. Runs 3 and 4 met no such storm, and **showed no gain from the fix.**

### A window that could not learn
[Another](bugs/a-window-stayed-narrow-in-a-rebuild.md), which showed on one machine and never here. In the line's model the fix takes a stuck 101,000 a second to the capacity of 150,000.

### What was innocent, or gained nothing
| | |
| --- | --- |
| Lookups for a market that has just closed | Its filter stays in memory. Nearly every search in run 2 found its key, so they were retries. They took 0.1 to 1.4 cores beside the loop, and at most about a tenth of the loop |
| Repeated forwards | Under 5,000 a second, but around a stall or a change of owner |
| The lock of the loop's inbox | Connections wait for it, and the loop for under 1% of its time |
| Shards going home | It cost no visible dip in runs 5 to 8. The hot one stayed away for up to 20 s |
| Choosing the donor whose round trip is shorter by 15 ms | Tried in run 6, and not kept. The hot owner's was only 5 to 30 ms longer, and it gave as much as before. To give costs its loop at most 4%, although what it sends more than doubles in a rebuild |
| Trusting the totals of a market that had no bet before a restart | `17ce8925`, taken out again. Fetching them cost 0.8 µs a bet with it and without |

## What stands in the way
- **One loop decides a market's bets.** On these VMs that was 110,000 a second at best, and 60,000 to 70,000 with one region and a share of all the other work. A burst offers 150,000. More machines only take that other work away.
- **A backlog is not served in order.** Each entrance gets an equal part of a shard. Streams all use one entrance, and single calls use every node, so the streams' bets wait until the calls' backlog has gone. The longest wait is then the time to clear it all.
- **Single calls can keep a deep backlog there.** At the end of run 2 the nodes answered 220,000 a second, and the load took almost none. It had 200,000 calls open a sender, and most seem to have outlasted their 3 s before a node read them. [Bound them](../docs/overload.md#what-a-client-sees).
- **The places that nodes lend add up.** Sixteen entrances can still put more at an owner than it decides in 2 s.
- **A slow machine slows every funded bet,** since it keeps some of every market's accounts.

## What should make us decide again
Machines of one's own, on which fewer may do. A neighbour that is slower than its owner, since it now takes all of the delayed bets and not a share.
