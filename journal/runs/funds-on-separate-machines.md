# Funds on separate machines: power cuts and a restore

2027-01-05, on `7616332`. One run, and none was left out.

**After two power cuts everywhere, and after a restore from a backup taken under load, the books balanced and every audit passed.**

## The setting
- Three rented VMs in each region, each with 8 cores (AMD EPYC), and one with 2 at the witness. The load, the backups and the checks ran on another with 8.
- Round trips of 35 ms between the regions and 50 ms to the witness, in packets of 1,500 bytes, through tunnels that use the VMs' cores.
- Every load was `homeward load --funded --poor 0.02 --resolves 0.01`, with `--transfers` of 160 to 1,000 a second: deposits, withdrawals, payouts and freezes.
- A power cut ends the process without closing its connections, and drops the writes that it had not synced.

## Power cuts
30,000 funded bets a second for 90 s, from 1.5 million accounts. Between the faults p50 was about 100 ms, and each second's p99.9 from 112 to 204.
The first two seconds, just after the deposits and before any fault, were worse: p99.9 was 674 and 1,383 ms. We did not look into why.

| All seven nodes lost power | Started again after | p99.9 in the worst second | Back to normal |
| --- | --- | --- | --- |
| At 20 s | 1 s | 3.3 s | Within 4 s of the start |
| At 55 s | 5 s | 8.4 s | Within 4 s of the start |

No operator was needed. `homeward audit` found all 4,274,220 requests in both regions, and no broken promise. `homeward books check` balanced
between the cuts, under load, with 2,865 transfers open, and again at the end with none.

## A restore
The same cluster then took 50,000 funded bets a second. A second load added 4,800 for 10 s, and the moment it ended a backup
added 581 MiB to one that had been taken before the power cuts. The first load went on for two minutes more, and the old cluster was then stopped for good.

| | |
| --- | --- |
| The backup, read with its trimming taken out | 39,930 half transfers, in 36,147 accounts |
| Trimmed | Balanced. It left out 37,854 of 6,148,214 entries, and had 4,727 transfers open, worth 84,867,157 |
| `restore` of 10,110,493 records, four copies | 24 s, and 444 MiB of memory |
| From starting the nodes until every shard took bets | 2.6 s |
| `books check`, begun 5 s later | Balanced, with nothing open. Balances had risen by exactly 84,867,157 |
| `audit --partial` of the load that ended just before the backup, and of the one with the power cuts | All 290,022 and 4,274,220 requests had their original answers |
| After `market reopen --all`, and 10 s at 30,000 bets a second | Balanced |

## What the check costs

| It read | Records | Accounts | Time | Largest memory |
| --- | --- | --- | --- | --- |
| The cluster, at rest | 7.1 million | 1.5 million | 22 s | 396 MiB |
| The backup, beside the load | 10.1 million | 2.2 million | 33 s | 658 MiB |
| A later backup, of 1.6 GiB | 23.2 million | 2.2 million | 71 s | 681 MiB |

The check between the power cuts ran beside 30,000 bets a second, whose p99.9 stayed under 150 ms in each of its seconds.
