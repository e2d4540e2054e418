# A third independent check

2027-01-05. A record, and no decision. Somebody who had only the brief, the documents and the program wrote a client and a checker of their own.
Each run takes a 3+3+1 and a 3+3+3 cluster through thirty episodes of kills, pauses, cuts, wipes and old disks, at about 900 requests a second.
It compares every answer with the final ledger, replays the markets' rules, and catches ten corruptions that it plants in its own record.

**No run found a wrong answer, or a bet that was lost or doubled. One run missed the 10 s.**

| Commit | Seed | Machine | Result |
| --- | ---: | --- | --- |
| Just before `2c57ef2` | 1, 2, 3 | Busy | Passed: a million requests, and 4.6 s at worst until bets went on |
| `84bb5c5` | 4 | Busy | Passed |
| `69dd706` | 5 | All sixteen nodes, both relays and the clients on eight cores that a search was also filling | **Failed.** In 3+3+3, bets took 10.5, 16 and 13 s to go on |
| `69dd706` | 5 | Quiet | Passed, with 4.6 s at worst |

We made the last run to learn the cause, and it does not cancel the one before. We think that the relay or the client was starved: no node answered a request for its status in a second,
and yet hardly any found its own turns late. We have not proved that. Going round late links adds frames, so routing may have made a starved relay worse.

In that run `status` also advised `recover --without south-3`, while every node was up. The cluster was whole by itself under a second later. That advice should wait, and we have not mended it.

The check did not cover clocks, full disks, a real loss of power, backups, changes of members, or the peak.
