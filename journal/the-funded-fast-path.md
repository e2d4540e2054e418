# The funded fast path

2027-01-10. **It stands.** With [doomed bets](doomed-bets.md) and [the fixes found on separate machines](the-funded-day-on-separate-machines.md), it lets a funded cluster on a quiet host work off each burst. [The figures](where-the-time-goes.md).

- **Decision.** Keep the design, and stop the work that a backlog makes for itself. Then take the funded bet's steps in groups, in memory that is made once a turn.
- **The number.** On top of doomed bets, two quiet bursts were decided at 142,000 and 133,000 a second, against 126,000 and 123,000. The calm's p99.9 fell from 254 and 303 ms to 221 and 222.
- **Price.** At a node that is short of CPU, a quarter of funded bets take two round trips where they took one. A lost Settle can leave money shown as held for 1 s, and not 250 ms, unless a request wants it.

## What changed
Only the first two change what a node sends. A run's noise is larger than most of these, so where a change was not timed by itself, the table gives what was counted.

| Change | By itself |
| --- | --- |
| A node that is short of CPU sends no bet ahead to the other region | A quarter of bets lose a second debit's request and a second forward. Those that go ahead within the owner's region still do, since they would take a third trip |
| The sweeper asks about 32 young debits of a shard in each 250 ms, and about the rest at 1 s | In a burst it made 0.73 lookups a bet, all at the hot shard. Of 1,000 late debits it now asks about at most 128 in the first second |
| A sorter makes all its slabs with four allocations, at their exact size | Not counted alone. With all of these and [a cheaper fold](beside-the-loop.md), the nodes allocate 9.4 KB and 29 objects a bet. It was 13 and 55, with more accounts |
| Answered debits are taken in groups by the workers, and share slabs | `collect` and `receive`, which only the loop can do, fell from 8.5% of the nodes' CPU to 5.0% |
| Replicas ask for debits side by side | That was 200 to 350 ms of each second of every loop. On separate machines its gain could not be told from noise: the hot replica is still the longest task |
| Reads and statements prefetch no filter, and a group waits for memory three to five times, and not up to eleven | `BenchmarkDebit` in groups of 8: 4.50 to 4.64 µs, against 4.69 to 4.78. In groups of 32 it is no quicker, and up to 14% slower in single runs |

A dependent miss costs 300 to 670 ns on these VMs, and a line among 32 others 25 to 50. So the loops mostly wait for memory, which is why their profile is flat.

## After one burst
`homeward drill one-burst --funded --accounts 2000000 --duration 26s --fault-at 7s --outage 5s`, in turn on 32 cores. Every audit passed. The first round lost 8 to 12% of its CPU to the host, and is in brackets.

| | The best three seconds after it, thousands a second | Longest wait, s | Accepted, % |
| --- | --- | --- | --- |
| `88e2db18` | 174, 178, (85) | 15.3, 12.7, (30.1) | 80, 83, (57) |
| Doomed bets, `1e1fa4a1` | 246, 254, (156) | 9.7, 9.4, (19.0) | 83, 82, (71) |
| And all of the above but the fewer waits, `ec2c10a8` | 253, 242, (199) | 7.8, 8.7, (16.2) | 85, 84, (77) |

## What was not built
These are estimates from profiles of the calm, as shares of the nodes' CPU. All that errands cost, with their slabs, frames and answers, was about 14%.

| Design | Why not |
| --- | --- |
| Settles by the batch, named by serial | They are 4%, and half would stay. A market does not know its debit's serial, so it needs a protocol |
| The account's replica sends the paid bet on to the market's owner | It saves the entrance a decode, a lookup and an answer: about 6% of all. But rival terms and refusals would need a way back |
| One settlement record for a run of debits | Applying them is under 1%. It needs a format |
| A relayed answer that keeps its record's bytes | 0.4% |
| A list of escrows in place of the tree | The tree was 3% of a profile of 10 s, but only because each market's first bet fell in it |
| Late bets pass the line | The hot market closes as its burst ends, so its backlog is doomed, and leaves the line at over 200,000 a second already |

## What failed
Each is a line or two on `613ee7bd`, in the same drill with `--duration 13s --fault-at 4s`. The first round had up to 9% stolen. None of the commits was kept.

| | Longest wait, s | Accepted, % |
| --- | --- | --- |
| Unchanged | 9.6, 8.5, (11.0) | 71, 74, (69) |
| `wayOf` allows a funded bet the whole horizon | 8.7, 7.8, (10.1) | 73, 74, (68) |
| A replica may start calls for 8 ms of a turn, not 4 | 8.7, 8.1, (11.6) | 73, 76, (69) |
| The owner's neighbour is every shard's entrance | 7.8, 7.8, (11.9) | 76, 74, (65) |
| The collector aims for 5 s between cycles, not 2 | 7.8, 8.6, (11.4) | 76, 72, (68) |

All four are within the unchanged build's own spread, or just under it. The third costs a round trip in the calm, and was kept only for [an owner that is behind](the-funded-day-on-separate-machines.md).
Huge pages made random loads over 1 GiB 22 to 38% quicker in a small C program, and over 64 MiB hardly at all. We did not try them on nodes again.
