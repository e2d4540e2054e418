# Equal shares, with no guess at who is surging

2027-01-10. **Stands.** It replaces the overdraft of [the line](the-line.md), and [turns for half of the time](places-and-turns.md#turns-for-half-of-the-time). Their code was last at `88e2db18`.

- **Decision:** tokens take plain turns at a replica. In the line, each may hold as many places as the token that holds most.
- **The number:** in the model, a token that asks for 80 to 300% of a shard beside a bulk job gets at least 47% of it, where it got as little as 25%, or 11% at a disk.
- **Price:** a token that needs over an equal share gets only that beside a flood. In the model, at a quarter over its share for 5 s, it waits up to 1.4 s, where it waited 383 ms.

## The problem
The line took the token with the longest line for the one that surged, and gave it a quarter of the window against the other's twice. The replica served half of its calls by age, so as not to undo that.
A job that keeps a fixed number of writes open has no line. So one burst made a steady token "the one that surges", and its small share [kept that true](bugs/a-short-burst-hands-a-shard-to-a-flood.md).

## The options
All ran in the model of `internal/core/line`'s tests. "In order" is a bottleneck that gives no turns, as a disk, a link or shared cores are.

| Option | Outcome |
| --- | --- |
| The overdraft is for tokens that have lately asked for under an equal share | A token that asked for 60% got 38% beside a bulk job, whose prompt writes earned it spare places |
| Only a token that asks for over twice the shard's rate is held tight | One that asked for 33% never worked off its burst. Retries of refused writes also count as asking |
| The same, and each may match the other's places in that window | Nearly, but a token that asked for 300% got 25%, and one at 62% still missed its 400 ms |
| Equal parts of each window, and plain turns | Right at an owner. In order, a token at 33% never recovered, and one with a single hot market waited 2.2 s beside a flood on eight shards |
| **The same, and each may match the other's places at the whole node** | In order too, both get their rates. They then wait behind what the flood has open, which was up to 680 ms |
| No turns at the replica, so that the line alone shares | A surge's first second makes the others late, and reads and debits never pass the line |

No rule keeps both of the old wishes. To a node, a steady token at 62% of the capacity and a bulk job that has taken 62% look the same. If the first is left all that it asks, so is the second, and the token beside it gets under an equal share.

**So two tests are weaker than at `88e2db18`.** We changed their load and their limit to fit this decision. In both, a surge leaves 80% of the capacity, so an equal share is 40%. Their token sent 50%, which only the guess at who surges could give it.

| Test | At `88e2db18` | It now asks | At 50%, it now gets |
| --- | --- | --- | --- |
| `TestACostlySurgeLeavesALargeTokensWritesInTime` | Asked for 99% in time at 50%, and passed | That only at 40%. At 50%, all within 1.5 s | 33% in time, and waits of up to 1.4 s |
| The same, `OnASmallNode` | Asked the same, and was a known miss, with 66% in time | That only at 40%. At 50%, all within 2 s | 24% in time, and waits of up to 1.98 s |

That is a real loss for a large token. The second test lost its mark because it asks for less, and not because [its bug](bugs/a-surge-begins-with-a-long-queue.md) was mended. Both surges last only seconds: in a longer one, the token's line would fill, and its excess be refused.

A relayed call now says whether the sender's line found its market busy, from protocol 15 on. The receiver used to count markets again, and could disagree.

## Measured
`homeward drill SCENARIO --cores 3 --markets 20000 --fault-at 2s --outage 5s --duration 13s`, four at once on 32 cores, with eight for each, alternating with `88e2db18`.
In the first pair of runs the host stole many cores, and the capacities differ by up to three times. A run is void if the load fell behind, and all were but those in bold.

| Scenario | | `88e2db18` | With equal shares |
| --- | --- | --- | --- |
| `overload --times 3` | Decided, % of capacity | 131, 96, 93 | 74, 98, 107 |
| | Changes of owner | 0, 0, 2 | 0, 0, 0 |
| `token-surge --times 3` | Decided | 98, 57, 91 | 25, 91, 99 |
| | The other token's bets in time, % | 14, 10, 29 | 3, 32, 38 |
| | Changes of owner | 3, 0, 6 | 4, 0, 0 |
| `overload --times 3 --funded --accounts 200000` | Decided | 77, 85, **76** | 43, **71**, **95** |
| `overload --times 10` | Decided | 142 | 45, with 5 changes of owner |

A second set, after [the loans were mended](bugs/the-line-outlasts-its-proxy.md), had a quiet host but for the first run of `88e2db18`.

| Scenario | | `88e2db18` | With equal shares |
| --- | --- | --- | --- |
| `overload --times 1.2` | Decided | 105, **86**, **80** | **84**, **83**, **87** |
| The same, funded | Decided | 97, **71**, **89** | **82**, **70**, **83** |
| `overload --times 10`, funded | Decided | 114, **79**, **79** | **75**, **88**, **79** |
| | Normal again after, s | never, **never**, **3.5** | **4.1**, **3.9**, **never** |
| `token-surge --times 3` | The other token's bets in time, % | 52, 43, 40 | 39, 20, 22 |
| All four | Changes of owner | 4, 0, 0 | 0, 0, 0 |

So nothing was gained in what is decided, which is still short of 90%, and a token that needs half of the capacity does somewhat worse beside a surge. "Never" means not in the 6 s that were left.

The other plain runs at ten times were cut off in their audits. The other token of `token-surge` sends half of the capacity, with five twelfths of that on one market, so [the busiest shard still bears the overload](bugs/the-busiest-shard-bears-an-overload.md).

### At the peak
`homeward drill peak --duration 8s`, audited, in turn with `88e2db18` on an otherwise idle 32-core machine, four times. The candidate was `929f5ec6`, which also has the fixes to accounts and to the bounds on requests. No run was void, and none had a violation.

| | p99.9, ms | CPU µs a bet |
| --- | --- | --- |
| Plain, `88e2db18` | 63.3, 56.1, 54.5, 55.7 | 63.6, 62.0, 58.3, 60.1 |
| Plain, now | 59.5, 56.4, 55.2, 55.0 | 63.3, 61.7, 58.7, 60.0 |
| Funded, `88e2db18` | 150, 161, 143, 141 | 120, 119, 114, 117 |
| Funded, now | 148, 150, 136, 146 | 122, 117, 113, 102 |

So no cost shows.

## What is left
None of this was tried.

- At 1.2 times, 80 to 87% of capacity is decided. If the hot shard is at its own limit while the others idle, that is [its known issue](bugs/the-busiest-shard-bears-an-overload.md). Read each shard's rate before anything else.
- A funded surge of ten times earns about nine refusals for each decision, at half of a decision's cost each. The load's streams may not be keeping to their credits.
- A starved node repeats a relayed call every 500 ms, even one that is known to have been set aside. Backing off would halve the copies, but moves the simulator's starved cells.
- A single call's own deadline could count as its patience in the line, as a proxy's now does.
- Reads pass the line, and nothing bounds what a storm of them takes from the loop.

## When to decide again
If one token must keep more than an equal share. That takes a weight from the operator, and no guess.
