# An hour of chaos

The simulator runs the protocol; it does not run the sockets, the files or the SDK. The chaos drill does, on real
processes. Here are six runs of ten minutes, each on a fresh cluster with a seed drawn at random. They are all the runs
that were started for this page: none was repeated or left out.

    make build
    bin/homeward drill chaos --scale 0.5 --duration 10m --seed SEED --report report.json [FLAGS]

The commit was `fc45f93`, whose default lease was 600 ms. The machine was a 32-core VM, two drills at a time, which kept
about 25 of its cores busy. The load is half the peak: 30,000 bets a second, with retries and reads on top.

| Seed | Flags | Requests | Faults | Handovers | Violations | Unanswered | Worst recovery | Largest node | Exit code |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 1342918184 | | 20,169,714 | 239 | 2,672 | 0 | 0 | 15.3 s | 500 MB | 0 |
| 2286627084 | `--copies 1` | 20,165,121 | 241 | 2,346 | 0 | 0 | 9.2 s | 309 MB | 0 |
| 4147777399 | | 20,164,983 | 233 | 2,428 | 0 | 0 | 7.4 s | 1,172 MB | 0 |
| 653594992 | `--witnesses 3` | 20,165,724 | 218 | 2,482 | 0 | 0 | 6.6 s | 1,495 MB | 0 |
| 430415270 | | 20,163,935 | 248 | 2,700 | 0 | 0 | 12.6 s | 1,511 MB | 0 |
| 2150020559 | | 20,158,901 | 207 | 2,343 | 0 | 0 | 6.7 s | 959 MB | 0 |

Each run decided about 18 million bets, and its audit read the whole ledger of both regions. The 1,386 faults were 555
kills, 530 cuts, 87 slowdowns, 76 pauses, 51 damaged disks, 45 wiped and 42 rolled back. (The reports also list the
snapshot that precedes each rollback, which is not counted here.)

## What the figures do not say

Recovery here is not the time to fail over. It runs from a fault until every request then in flight is final, and chaos
lays faults on top of each other, at times killing all three sites. So it includes time in which no majority was alive.
The worst of each run followed, in the table's order: South killed at 591 s, the witness cut off at 585 s, South killed
at 129 s, South killed at 415 s, the witness killed at 472 s, and North killed at 73 s. We did not work out how much of
the 15.3 s and the 12.6 s was outage and how much was catching up on a busy machine. Nor did we look into why the largest
node's memory varies threefold between runs with the same flags.

A seed fixes the faults and the traffic, but not how the processes are scheduled, so a rerun is similar and not the same.
A killed process also leaves its unsynced writes in the page cache: for real loss of power, see
[faults on separate machines](faults-on-separate-machines.md).

## Again, near the final code

Three more runs on `786795d`, with the 400 ms lease, each alone on an 8-core VM: `--scale 0.15 --duration 8m`. They are
smaller than those above. Two fixes for rare cases in the simulator came after them.

| Seed | Flags | Requests | Violations | Unanswered | Worst recovery |
| --- | --- | --: | --: | --: | --: |
| 2075791655 | | 4,841,466 | 0 | 0 | 8.4 s |
| 1976801336 | `--witnesses 3` | 4,844,853 | 0 | 0 | 4.1 s |
| 746471358 | | 4,844,190 | 0 | 0 | 5.2 s |

The schedule of the run that took 15.3 s ends with two blackouts in a row, just as the load stops. That made us look at the
SDK, whose retries were paid for only by answers, one each, so that a backlog drained slowly with no new traffic. An answered
retry now pays for two. After a 12 s outage at 20,000 bets a second, the backlog was gone in 2.9 and 2.5 s, against 5.3 and
5.0 s, run alternately. We have not shown that this was the whole cause.

After those two fixes, on `f9bfb03`, one short run at half the peak also passed: seed 1859192393, 90 s, 3,026,644 requests.

## On the final code

One run of 90 s at half the peak, at `b146d87`: 3,020,183 requests, 377 handovers, no promise broken and nothing unanswered.
