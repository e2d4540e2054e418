# Asking refused writes back

2027-01-10. **It stands.**

- **Decision:** a queue gives each write that it refuses a turn after those before it, at half of its own rate. So a write is asked back after 0.5 s if few were refused, and after up to 2 s if many were.
- **The number:** seven seconds after a funded burst, 46,000 to 202,000 requests are still open, where 376,000 to 759,000 were.
- **Price:** in a large overload, a refused write learns of room up to 1.5 s later.

## The problem
The funded big day was our worst figure. Each run here is its first 32 to 44 s, with 2 million accounts unless it says otherwise, on a quiet VM of 32 cores. **None was audited.** [Whole days were](where-the-time-goes.md#the-funded-day).

In the calm every node's loop worked 82 to 90% of the time, and not only the hot owner's. In the burst the cluster decided 100,000 to 125,000 bets a second, and refused 200,000.
Every refused call came back after 0.5 s. So a backlog of 100,000 single calls cost 200,000 refusals a second, in the nodes and in the load, which share the cores.

## The options
The figure is the thousands of requests that were open at 32 s. The burst is from 20 to 25 s.

| | Open at 32 s | Kept |
| --- | --- | --- |
| As it was | 454, 263; with 4 million accounts 791, 561 | |
| A hot shard's entrance at the owner's neighbour, with its reads at the owner (4 million) | 422, 520 | No |
| Both at the neighbour (4 million) | 727, 609 | No |
| Workers ask for debits side by side, and one joins at 0.3 ms of work | 419 | No |
| That, and eight threads a node | 593 | No |
| Those workers, and the neighbour as entrance | 657; with eight threads 348 | No |
| Eight threads alone | 663 | No |
| Huge pages for the heap | 457 | No |
| Four times the room for garbage | 570, 192 | No: 500 MB more, and no less CPU in the calm |
| Every refusal says 2 s | 388, 100 | No: a slight excess would wait as long |
| Those last three together | 127, 53 | No |

Two more runs lost 2 to 11 cores to the host. They fell behind in the calm, and ended with 1.3 and 2.0 million open. The variants were a few lines each behind a switch, and were not committed.

**Our wrong guess was the loop.** A fifth of its time goes on asking for debits, one replica after another, and five cores idle. But workers did not shorten that part: it took 211 ms a second alone, and 187 + 14 with them.
We take it that the idle cores are the second threads of busy ones. On machines with cores to spare the answer may differ.

## The rule that was kept
`9ae603b3` took turns with the commit before it. The old build's first two runs lost a little to the host.

| | Before | After |
| --- | --- | --- |
| Refusals from 24 to 26 s, thousands a second | 201, 202, 194 | 80, 82, 52 |
| Decided then | 86, 109, 115 | 136, 135, 157 |
| Open at 32 s | 759, 443, 376 | 154, 202, 46 |
| The worst second's p99.9, s | Over 20, 16.0, 15.5 | 12.6, 13.5, 11.1 |

In the line's model, a burst of 2.5 times the capacity costs 340,000 refusals, where it cost 1,210,000. [An attack](attacking-the-refusals.md) found that no other token or market inherits the wait.

## In the overload drills
`drill overload --cores 4 --markets 20000 --fault-at 2s --outage 5s --duration 13s` took turns on `47b414d5` and `19d09feb`. Every audit passed. Its surge sends nothing again, so the rule should change little there.

| | Before | After |
| --- | --- | --- |
| At 1.2 times: capacity, thousands a second | 305 (void), 499, 446 | 423, 384, 460 |
| Decided | 305, 403, 358 | 370, 362, 415 |
| Refused, thousands | 184, 742, 652 | 419, 236, 400 |
| The longest wait, s; changes of owner | 3.3, 3.9, 3.7; 4, 0, 0 | 2.9, 2.2, 3.8; 0, 0, 0 |
| At 10 times, all void: capacity | 401, 423, 476 | 449, 431, 477 |
| Decided | 190, 255, 227 | 274, 287, 235 |
| The longest wait, s; changes of owner | 8.5, 8.9, **12.2**; 4, 0, 3 | **10.7**, **10.8**, 8.3; 0, 4, 2 |

A wait of over 10 s fails the drill. Ten times is here 4 to 4.8 million writes a second for four cores, which then spend much of their time on refusing.

## What stands in the way
The profile is flat. Of the nodes' CPU behind a backlog, the loop and its workers take 36%, HTTP/2 13%, old keys 7%, the index 7% and the collector 4%. No single function but the system call has 4%.
A refused call still loses its place, so the longest wait is as long as the backlog lasts. And bets that could only be rejected were [still debited](doomed-bets.md).
