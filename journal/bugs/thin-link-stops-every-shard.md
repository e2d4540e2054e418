# A thin link stopped every shard

**Mended.** With a site dead and a few Mbit/s or less between the other two, shards took no bets until the link was mended. They now take as many as it carries, though the first stall [can still be long](pairs-miss-the-limits.md).

## How it showed
North was dead, and South had 3 Mbit/s to the witness. All 48 shards lost their owners, under only 340 bets a second. With the witness dead, 1 Mbit/s between the regions and 8,000 bets a second,
47 shards stopped for as long as the fault. With eight shards at 1 or 3 Mbit/s, some stalled for 11 to 18 s.

## Cause
We counted the bytes that each real node sent, by kind.

- Each shard renews its lease every 25 ms, and without an owner each replica asks for reports as often. Those of 48 shards filled the link by themselves. At 700 kbit/s, heartbeats alone took half of it.
- A queue was found only when Control overtook Live. On so thin a link Control queues too, and that took over 3 s. By then each node had queued about a megabyte, most of it forwarded bets and their retries.
- As soon as a queue had drained, the path counted as wide again. One node then forwarded 411 KB within a second, on a link that carried 125 for all of them.
- A shard that had left home sent the witness its log on the bulk channel, where no queue was looked for.
- With those mended, an owner has room for a few records at a time. Refused resolves came back so often that they took it all, and a shard took no bet for up to 15 s.

## Fix
- While every majority is late, renewals and requests for reports become rarer with the round trip and the number of shards, up to half a second apart (`group.pause`). A narrow path gets every other heartbeat.
- Once a frame is 300 ms overdue, no more bets are sent after it, and appends are throttled. That needs no word from the peer.
- A path stays **narrow** for 5 s after its queue has gone, and its receiver presumes the same of the way back. Its appends stay throttled, and bets are forwarded in rounds that double (`peers/ration.go`).
- An append that is overdue on the bulk channel starts the throttle too.
- Once a resolve has had its turn and a bet has been refused, the next turn is a bet's (`shard/service.go`: `turns`).

To the protocol, all of that is only a lost message or a refusal. [The rules for pairs of faults](pairs-miss-the-limits.md) help here too.

The longest stall on real processes, on three cores of a busy machine, in one run of each:

| Scenario | Before | After |
| --- | ---: | ---: |
| `thin-link-completes-the-majority`: 3 Mbit/s to the witness | 18.3 s | 6.8 s |
| `thinner-link-completes-the-majority`: 1 Mbit/s | 13.3 s | 7.9 s |
| `thin-regions-without-the-witness`: 1 Mbit/s and 48 shards | As long as the fault | 4.5 s |

## Test
`TestManyShardsTakeBetsOverAThinLink`. `TestManyShardsTakeBetsOverAVeryThinLink` [now fails](pairs-miss-the-limits.md). `TestFramesAreOverdueBeforeTheirQueueIsProven`, `TestAPathStaysNarrowUntilItHasBeenTried` and
`TestANarrowPathIsGivenACrowdInRoundsThatGrow`. `TestResolvesLeaveBetsATurnOnANarrowPath`. On real processes, the scenarios of `test/promises` whose names begin with `thin`.

## Cost
With the witness dead and a link that carries half the load, the median suspension went from 0.7 s to 1.0. [That is mended since](suspension-behind-a-thin-link.md).

While every majority is late, leases grow longer and a silent owner is noticed up to a second later. A node of an earlier release does not allow for the pause, and may report such a shard as having no owner.
With 48 shards and a round trip of 1.4 to 1.6 s, the longest lease no longer covers the pause. It lapses between renewals, and bets wait about 200 ms more. No owner changed in the simulator.
The matrix has two shards, so it never pauses.

For 5 s after a path was congested, its appends go one at a time, which adds up to a round trip to each bet. Some forwarded bets are dropped in the first half second of that, and their clients try again.
What a link takes in before its first frame is overdue cannot be withdrawn, so a link that is thin enough against its load still stalls a shard as it turns thin: see [the pairs that miss](pairs-miss-the-limits.md).
