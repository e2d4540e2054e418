# A line that fed itself

2027-01-10. **Stands.** It changes the windows of [the line](the-line.md).

- **Decision:** a line earns its queue more places, unless it shows a flood. Only a flood is held tight. A token's busy markets take turns with its others at a replica.
- **The number:** in the model, a burst at a fifth of capacity whose bets take 220 ms had half of them refused, and waits of 3.2 s. Now none waits.
- **Price:** beside a line that grows slowly, the queue beyond it can reach 600 ms. Turns let others pass that at a replica, but not at a disk or a link.

## The problem
The big day's line grew to seconds while the hot loop was 85% busy. Once a queue's answers were late it was allowed only 60 ms beyond its round trips, which is 95 for a forwarded bet. Busy nodes took 105 in the calm, and 180 to 210 in a burst.
No window shortens that. So the window shrank until its places for the line's length paid the difference, which took a line of 2 s whatever the owner could do.

Two things made it worse. Spare places were earned only under 60 ms, and so faded in a burst's third second. And probes were timed by a clock that leaves out stalls: after a turn of over 60 ms, a path of 45 ms read as 8.

## What each change gains
"Model" is that of `internal/core/line`'s tests.

| Change | By itself |
| --- | --- |
| 220 and 110 ms of queueing, and not 180 and 60 | Model: the burst above no longer waits. We did not run this apart from learning the usual delay, below |
| Only a flood is held tight; any other line earns a quarter of its wait | Model: bets that take 450 ms are carried, within 0.9 s. At 1.2 times capacity, two entrances wait at most 1.11 s, and not 1.38 |
| Spare places are earned in proportion, and not under a threshold | Model: a thirtyfold burst on a path of 100 ms waited 535 ms, and not 678. The backlog of a 1.9 s outage goes in under 475 ms, and not 884 |
| The wait for an owner is not queueing | Model: after a failover in a burst, no line is left |
| Busy markets take turns at a replica | `hot-surge`: 99.0% of the hot shard's other bets in time, against 86.6. One run each |
| A stream is granted no more than its flooded market has room for | Model: a stream that kept to its credits had 170,000 refused in 10 s, and now none after the start. Each refusal had freed a credit for the next |
| A relayed call is not repeated while its queue is coming up to it | Not timed. Beyond 500 ms, every relayed bet was sent twice |
| 256 refusals a turn for each token, and not for each of its streams | One core, 4 times capacity, `--unruly`: a third as many refusals in the first second. No sure gain in bets decided |
| A stopping node closes its line, and waits for the answers | 40,000 items on one stream, links of 1 and 2 Mbit/s: none unanswered, against 11,082 and 1,340. Most are still refusals |

## What failed

| Option | Outcome |
| --- | --- |
| Learn what writes usually take beyond their path, up to 70 ms | Model: 535 ms against 675 in one case, and little in the rest once a line earned places. Left out |
| A flood gives way at all of a node's shards while another token waits, at `3a9108b0` | Model: that token's hot market was never refused and waited 740 ms, against 60% refused. But a small token that is slow for its own reasons would starve a large one's backlog. A weaker form changed nothing in a void run |
| Drop the writes whose callers have gone | Not built. In order of arrival, those that are left are just about to time out as well |
| Find a hedge's twin in the line | Not built, since a hedge enters in the other region. Unruly streams that hedged every bet had 55% of capacity decided, and 84% without, in one noisy run each. So clients must limit their hedges |

## Measured
The drill had counted the line that a surge left behind as decided within it, which adds up to two fifths. It also sent no suspensions. Beside half of the capacity, a line of 2 s takes 4 s to go, so "normal" now counts from the surge's last answer.
It still takes the best 2 s of a closed loop for the capacity, so on a noisy machine "1.2 times" is often more.

All had `--cores 4 --markets 20000 --fault-at 2s --outage 5s`, beside other work that kept all 32 cores busy. The capacities show how much that took. No owner changed in those that finished. The last five were audited, and passed.

| Drill | Build | Capacity | Decided | Refused | Longest, s | The others in time |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `overload --times 1.2` | The new constants alone | 349,000 | 108% | 6,468 | 1.6 | |
| `token-surge --times 3` | The same | 344,000 | 94% | | 4.0 | 42% |
| The same | Before turns for busy markets | 190,000 | 109% | | 5.6 | 39% |
| `hot-surge --times 3` | The same | 157,000 | 115% | | 2.8 | 99.1% |
| `token-surge --times 3` | Before the bound on grants | 199,000 | 126% | | 4.2 | 45% |
| The same, void | With giving way | 299,000 | 101% | | 3.9 | 36% |
| `overload --times 10 --unruly`, hedging every bet, cut off after its figures | Before the bound on refusals | 387,000 | 59% | | 12.4 | |
| `overload --times 1.2`, void | Just before `6e75e5f1` | 425,000 | 77% | 739,525 | 3.7 | |
| The same | `6e75e5f1` | 225,000 | 95% | 172,292 | 4.0 | |
| `overload --times 10`, void | The same | 255,000 | 109% | | 4.0 | |
| `overload --times 10 --unruly`, void | The same | 203,000 | 121% | | 9.7 | |
| `hot-surge --times 3` | The same | 235,000 | 68% | | 3.4 | 99.6% |

The load was late with 1 to 2% of its requests in the other runs of `token-surge` too. At 1.2 times the first run was far better than the last two. It also decided more of its capacity, and we could not tell the builds from the noise.
What is left is that [the busiest shard bears the excess](bugs/the-busiest-shard-bears-an-overload.md).

## When to decide again
Time 1.2 times capacity on a quiet machine, with and without `flood.go`'s places for the wait. If the hot shard does worse with them, it is being held tight while the quiet ones are not.
