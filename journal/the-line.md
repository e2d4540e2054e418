# The line

2027-01-10. **Stands,** but [only a flood is now held tight](a-line-that-fed-itself.md). It replaces [credits](credits.md), [places](places-and-turns.md), the turns of batches, the shedding of sockets, the growing pushback, the rests after refusals and the owner's refusal of writes that stood for 1.5 s. Their code was last at `3e7665db`.

- **Decision:** an excess waits in order, as bytes, at the node where it entered. Each shard has a window, and the tail is refused beyond 2 s.
- **The number:** see [the measurements](#measured).
- **Price:** in a lasting overload few of the surge's own bets are decided within 400 ms. A token no longer keeps the rate that it had before another's surge, if that was far over an equal share.

## The problem
A refused bet loses its place. Clients that came back after their pushback waited 10 s where a queue gave 4, and refusing single calls could go on by itself after the load had ended.
Credits also had to be right at once, since too few meant a refusal. So they had grown habits, parking, places, trips and a grant that watched for bunches. With a line, too small a window only delays a write by a trip.

## The options
"Model" is that of `internal/core/line`'s tests: eight shards that share one queue, on a path of 40 ms.

| Question | Option | Outcome |
| --- | --- | --- |
| Who sizes the window | The owner, in its renewals | Not built. It knows its own loop, but not a link, a follower's disk or the entrance's loop. It would also need protocol 14, and so a second rule under 13 |
| | **The entrance, by the answers that it gets** | Their rate is the owner's, less whatever else is in the way |
| The rate | Answers that fade over one horizon, as credits did | Model: writes waited 590 to 630 ms beyond the line, and not 190. Each shard's answers came in a bunch, and a bunch always earned a bunch as large |
| | With a late answer counting for less | Model: 304 ms. At 1.2 times capacity one shard's bets waited 1.53 s, where a single queue gives 1.04 |
| | **And a mean over three horizons** | Model: 230 ms, and 1.1 to 1.3 s |
| Room for a burst or a failover | Spare places for each shard | Model: a flood used those that another token had earned. Half of that token's writes were late in the next 3 s |
| | **Each queue earns its own** | A flood's are gone as soon as its own answers are late |
| | A shard borrows from the node only beyond its spare places | Wrong: all eight thought that they alone borrowed, and let in 450 ms of work at once |
| Another token | An equal share of its shard's window | Model: with all its bets on one market, it waited 2.5 s. The bottleneck was shared, and the flood had eight windows to its one |
| | **Those that do not surge may overdraw twofold** | Model: all in time |
| Two entrances | Both aim at the same wait | At 1.3 times capacity for 3 s, p99 was 2.1 s where one queue gives 0.9. Model: the entrance whose writes took 25 ms longer waited 2.8 s and not 1.0. Each window integrates its own error, so the slower starves |
| | **A place for one in 14 of the writes that wait** | Model: 1.2 to 1.35 s. With one in 10 it was 1.1 to 1.27, but the queue beyond the line reached 348 ms |
| A stalled shard | Park its writes, as credits did | Not needed. It has its own window, which fades only as answers come |
| Busy markets | A count-min sketch | Not built. With few counters, one quiet market in 64 would wait with the flood |
| | **Misra and Gries's count, of four markets** | It confuses no two, and needs nothing when a write is answered |
| Refusals | A debt of time, while the loop is short of CPU | What we had, for streams only. Single calls were shed instead |
| | **256 for each turn of the loop** | One rule for both, which the bound on calls for each turn already had. It slows by itself as the loop does |

Streams are still granted credits, since a stream that is refused is read more slowly, with the other markets' bets on it.
At first the credits covered only twice the windows, and the rest waited in the SDK. But a caller with `NoResend` was then turned away after 0.4 s of line and not 2, and streams were not served in order. They now reach into the line, half again at a time, which also keeps the SDK from hedging.

## Measured
In the model, at 1.2 times capacity for 5 s nothing is refused, and no write waits over 1.33 s. At ten times, 99% of capacity is decided.

**Real processes do worse.** These are single runs at `d6d0c50c`, with `--cores 4 --markets 20000 --fault-at 2s --outage 5s --duration 12s`. No owner changed.

| Drill | Capacity | Decided a second | |
| --- | ---: | ---: | --- |
| `overload --times 1.2` | 405,000 | 415,000 | 378,000 bets were refused, and p99.9 was 3.1 s. Normal 1.1 s after the surge |
| `overload --times 10`, void | 400,000 | 344,000 | p99.9 was 4.5 s, and it was not normal again when the load ended. The largest node had 482 MB |
| `hot-surge --times 3` | 414,000 | 377,000 | 99.4% of the other markets' bets were in time, and 91% of those in the same shard. Normal after 3.4 s |
| `token-surge --times 3` | | | Did not finish in the time that we gave it. In a void run on a busy machine, 28% of the other token's bets were in time |

At 1.2 times the median wait was 92 ms. So the excess did not spread: some shard, probably the hot one, bore all of it, and its 2 s were soon used. The model's shards are all alike.
[The big day](where-the-time-goes.md) shows the same. "Decided" here includes the line that the surge left behind, and so is too high. [Later runs](a-line-that-fed-itself.md#measured).

## When to decide again
If entrances still wait very unequally. The owner would then have to take forwarded writes by their age.
