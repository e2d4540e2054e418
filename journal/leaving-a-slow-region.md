# Leaving a slow region

2027-01-10. **Stands.** It adds to [changes of owner](changes-of-owner.md).

- **Decision:** a node is as slow as its own bets, once any of its links has a queue. A slow owner names no heir, and nothing but the election follows.
- **The number:** in `drill region-thin` at the peak, the worst second's p99.9 is 830 ms, where it was 2,250.
- **Price:** a queue of 400 ms on a hot shard's links now moves a region's shards, although its other links look well.

## A starved owner
An owner that woke from a stall handed over to the best replica that was seeking a successor. These are the slowest bets in 2+2+1, in ms, over 96 or 144 seeds of the simulator.

| It | One node: median, worst | A region: median, worst | |
| --- | --- | --- | --- |
| Hands over to the best | 301, 390 | 358, 877 | That was often its neighbour, by a report from before the neighbour began to starve |
| Hands over to the other region | 505, 697 | 344, 447 | A sound neighbour had already asked for votes, and the two split them |
| **Steps down, if the others can do without it** | 290, 389 | 365, 505 | They know better who is running |

It still hands over if they need its vote: to the other region, or to its neighbour if nobody there is fit. Without that last resort, `2+2+1/starved@north/starved@south-1` stalled for over 10 s in 3 of 24 seeds.

## A thin way out
`drill region-thin` at the peak, with 20,000 markets. Each row adds to those above it, and is of one to three runs. Times are in ms.

| Change | What it removed | The worst second's p99.9 |
| --- | --- | ---: |
| None | | 2,250 |
| The node counts the wait of its own bets | It went by its best link. Connections share a thin link equally, so idle ones looked well for 1,300 ms. It now knows after 590 | |
| It waits for no heir that cannot get the log | 300 | 1,100 |
| Voters take no more of an epoch that was given up | The link went on delivering the old tail. So a candidate's log was too short when its request arrived, and it waited out its campaign: 450 | 970 to 1,070 |
| A region that has found itself slow makes no node shaky | Its busiest links had turned late first, so it had accused every successor, and each gave the others a head start: 150 | 2,140 to 2,180 |
| A region that is under a second behind can take over | In the last two runs the hot shard never left, since South lacked over 64 entries. That is a fifth of a second | |
| The witness waits for no replica that it cannot bring up to date | It had trimmed what one lacked, and waited 300 for it all the same | 820 to 840 |

In the simulator the median seed went from 890 to 650, and the worst of 32 from 1,560 to 700, all by the first two changes. Its load is too sparse to show the rest.
A single node with a thin uplink is still relayed around before it counts as slow: its 32 seeds did not change.

On a narrow path an owner may seal one bet to an entry: the hot shard made 3,300 entries in 300 ms. We did not give those a least size.

## No detour for a slow node
A node that had found all of its links slow went on trying the way round by the third site, about once a second, and so did its peers. That way leaves by the same uplink, so each try only queued more on it.
If a second fault then made that node the only relay, the queue alone took 4 to 13 s. These are the longest stalls in `1+1+1/uplink-thin@north-1/one-way-cut@south:witness`.

| | Seeds over 10 s | The worst, in s |
| --- | ---: | ---: |
| Before | 2 of 12 | 20 |
| A new path begins with no old frames | 1 of 16 | 10.2 |
| **No detour by the third site, unless the link is cut** | 0 of 24 | 4.8 |
| Both, and the node's own bets give way to what it relays | 0 of 16 | 5.2 |

With `cut@south:witness` as the second fault, the worst of 24 seeds is 9.2 s.

## A false narrow path
A peer keeps a second of frames for a node that is down, and sends them by each new path. The node that had just started took those for a queue.
For 5 s it then sent that peer one append at a time, which is just when its shards come home. Frames from before its first no longer count.

## On real processes
One run each at the peak, with 20,000 markets, on a 32-core machine with other work at the lowest priority. Only `return-in-burst`, with 10,000, was audited. Each figure is p99.9 of the worst second, in ms.

| Drill | The fault | Recovering, and going home |
| --- | ---: | ---: |
| `node-starve` | 351 | 143 |
| `region-starve` | 395 | 127 |
| `region-thin` | 820, 840 | |
| `return-in-burst` | 338, and 388 in the burst | 154 |
| `loss-after-cut`, after a cut of 12 s | 347 | 3,850 |

**`loss-after-cut` misses its limit of 1,800.** The hot shard served again after 1.9 s. Its entrance's line then took 2 s to drain, since its window had faded.

## Decide again if
A region's links queue for 400 ms in a burst that they would soon have carried.
