# Six seeds: which were the node's fault, and which the test's

2027-01-05. This stands. It overtakes two remarks in [the simulator's page](simulation.md), which are marked there.

- **Decision:** four of the six were the node's, and are mended. The operator's cap and the queues that grew are gone. Two were the referee's, and its rules are narrowed by no more than those cases.
- **The number:** with the cap and the large queues taken out, 4 of 6,000 seeds failed. With the node mended, none of the 6,000 fails in either way.
- **Price:** a relayed read that is slow may be served up to five times. A node's changes to the registry wait for each other.

Every figure here was measured. A review gave us the seeds, and sketches for the first four.

## Four seeds of `26e6541`
Our guesses at 62150 and 74136, made without reading their traces, were both wrong.

| Seed | What happened | Whose fault | Fix |
| ---: | --- | --- | --- |
| 62150 | A disk was told that it was old while its clock stood still. It acted only at a tick, so it caught up under its old incarnation, and was told again at its next boot. By then the witness's disks were bad too | The node's | It acts when it is told. The script `old-disk-under-a-frozen-clock` |
| 74136 | A resting replica stands after up to one head start of jitter and one more of waiting. The witness stood after two. They split the vote twice running, at 1.5 s each | The node's | The witness waits three. The script `witness-waits-for-a-resting-replica` |
| 6848 | For 120 ms, all that reached an owner from the other region were two renewals of the owner that it had deposed. The node dropped them as stale, and let the witness stand in | The referee's | A renewal of an older epoch is no sign of life. The sketch ignored all renewals |
| 89834 | `--accept-loss` gave up the newest change to the registry, and the only other copy was wiped. The referee still required it of every node | The referee's | It lets go of a change only if the heir's log lacks it and no running node has it. The sketch let go after any such recovery |

With only the referee changed, 6848 and 89834 pass on `26e6541`, and the other two still fail.

One more stall came with them. With the regions apart and a restart in each, only the witness had a majority that was vouched for, and it saw
no successor, since it counted only such voters. It now counts those that it would vouch for (`cut-then-rolling-restart`). That is not enough
if a restarted replica lacks entries that the witness has trimmed: only a way round to a full replica helps then.

## Two changes that had made seeds pass
Neither seed can be replayed: 3433 and 1737 pass on the commits that made the changes, with or without them, and on their parents. So we took both
changes out and searched. Each kind of failure came back, and each was the node's.

**Queues that grew 32 times once the faults ended** (`96f936f`). Three seeds in 6,000. A node that was slow relayed the audit's reads, two pages
overflowed a queue of 32 KiB, and the read whose answer was dropped was refused 2.5 s later. A real queue is 512 times as large, but it drops
frames in the same way. Forwarded bets were sent again after 500 ms, and relayed reads never. Now they are (`lost-answer-to-a-relayed-read`).
Relayed writes are not: copies would add to a replica's load just when it is slow. Pages still share a channel with the log, and we did not measure what that costs bets.

**The operator's cap of four changes** (`9270045`). One seed in 6,000. Every change read the registry and wrote on condition of its version, so
of those that ran at once all lost but one. Each loser added a rejection to the market, which all then had to read, 100 to a page.

| Option | Verdict |
| --- | --- |
| Keep the cap | A script that revokes fifty tokens has none |
| Write every change, and let each reader refuse it | One round for any number. But a check depends on a node's configuration, and the history would hold changes that never were. Not built |
| **A queue in each node, with one read for all that are in it** | Chosen. Only nodes compete, and a change takes one write |

Seventy changes at once, through seven nodes, take 4.7 s of simulated time, and took 8.4 s. We also had a loser read the winner's change from its own
region, and not from the owner. Over six workloads that took 10.9 to 13.6 s against 11.1 to 14.0, so we dropped it.

**That did not wholly mend it.** The registry took one change for each round trip between the regions, and two for one that enters at a witness. With round trips of
70 and 80 ms that is seven a second, and a storm can leave more than ten seconds' worth. Seed 3026 of `409223b` did. Several changes
[now share a record](bugs/registry-backlog.md).
