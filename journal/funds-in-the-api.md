# Funds in the API

2027-01-05. This stands.

- **Decision:** the SDK hedges a funded bet after 120 ms, like a plain one, unless its node has answered a bet in the last 20 ms. Every write of money shares one bulk form, and one check stands between all requests and the node.
- **The number:** in simulated time, the worst funded bet at a region's death waits 229 ms, where a fixed 240 ms before the hedge gives 345. A fixed 120 sends nearly every slow but healthy bet twice.
- **Price:** a funded bet that is stuck behind a node which answers others waits 240 ms before it tries the other region. Plain bets cost the gateway and the SDK about 4% more CPU, the core's larger records included.

## When to try the other region
A plain bet takes one round trip, so 120 ms without an answer means trouble. A funded bet takes two: about 95 ms, with 150 allowed for p99.9.
Those two figures were given by the design. All four rules below were built, and run against real gateways in simulated time. The first
column is from `TestHealthyFundedBetsAndPayoutsAreNeitherHedgedNorHeldBack`, whose 4,100 bets take 100 to 150 ms. The second is from
`TestNoFundedBetWaitsLongerThanAHedgeWhenARegionDiesOrIsCutOff`, where every attempt takes 105 ms and the promise is 250.

| Hedge a funded bet | Healthy bets sent twice | Worst wait when the region dies, ms |
| --- | --- | --- |
| After 120 ms | 4,091 | 225 |
| After 240 ms | 0 | 345 |
| After 120 ms, or up to 240 while its stream had an answer in the last 40 ms | 0 | 249 |
| **The same, with 20 ms** | 0 | 229 |

We first chose 240 ms, trusting the health check to leave a dead node after 140. That was wrong twice. The check counts from the death and not
from the bet's sending, so a bet that was nearly answered pays for both. And a region that is cut off still answers probes.

Hedges matter as load only on a busy stream, and a busy stream that is healthy is never silent for 20 ms. On a quiet one a slow bet is
hedged at 120 ms, which costs next to nothing. We tried to compare the rules with `drill region-loss --funded` too, but the machine had
three runnable threads to a core, and no run finished in the time that we gave it. So these figures are from simulated time alone.

Deposits, withdrawals and payouts wait 500 ms. They start thousands at once, so their stream is silent for the first 170 ms however well things are.

Funded bets also have windows of their own in the SDK. A window that mixed the two kinds would take every healthy funded bet for a late plain one.

## One bulk form
| Option | Why not |
| --- | --- |
| A stream for each kind of write | Six streams to each node, and none that curl can use |
| Only a batch call | It returns with its slowest write, so one shard's failover would stall a whole settlement |
| More fields on the items of `PlaceBets` | Roles are checked by method, before a body is read. A `bets` token would reach the code that moves money |
| **One `Write` message, in a batch call and on a stream** | |

Only the last was built. A `Write` holds the single call's own request, so each is validated in one place. JSON for entries and batches is left
to the protobuf library: a batch spreads the cost of a call over thousands of writes, which is most of what the shortcut for a lone bet saves.

`SendAll` keeps 16,384 requests open. These are single runs of a million each, from North, against `homeward dev` on a busy shared machine, at `33bfb79`:

| Deposits | Payouts of one market | The same payouts again | Reads of accounts |
| --- | --- | --- | --- |
| 266,000 a second | 82,000 | 38,000 | 213,000 |

Payouts are bound by that number and their 200 ms. We did not find out why repeats are slower. The likely cause is that each reads its record from the log.

## A key knows its kind
A bet and a payout may share market, account and request id. If the SDK's `Key` were only those three, a program that passed a payout in doubt
to `ResolveBet` would be told "aborted" of a payout that had landed, and would pay it again. So `Key` has a `Kind`, and each method refuses the others.

## One check before the node
Funds can enter through most of the methods, bets and `CreateMarkets` among them, and a node of the release before could not read the record.
So the gateway does not ask each method to check. `clearance` sees every request on its way to the node, holds back what the protocol in force
does not allow, and names the asker. It retired the market service's own way of doing the latter. Its refusal is undecided,
because this node may be the last to learn that funds are in force.

## What plain bets pay
CPU seconds, the median and range of five runs, alternately, on the same busy machine.

| | Before funds, `73b537c` | With them in the core, `b9618f5` | And in the API, `70e692b` |
| --- | --- | --- | --- |
| `BenchmarkStream`, 3 million admitted bets | 4.54 (4.30 to 4.66) | 4.92 (4.18 to 5.01) | 4.68 (4.56 to 4.97) |
| `BenchmarkSend`, a million | 8.33 (8.03 to 8.85) | 8.53 (8.35 to 8.95) | 8.69 (8.21 to 9.02) |

## Decide again if
A funded bet comes to need one round trip, which would retire its rule for hedging. Or a settlement must go faster than 80,000 a second: raise `maxBulk` and the shard's bound on payouts together.
