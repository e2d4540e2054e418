# Half of the escrow is reserved for ordinary bets

2027-01-04

- **Decision:** a bet whose liability is over 10^12 may take a market's escrow only to 2^62. Smaller bets may take it to 2^63 − 1.
- **The number:** blocking a market took one bet. It now takes 4.6 million, each with a liability of 10^12 (worked out, not measured).
- **Price:** a liability over 2^62 is never accepted, and one huge bet can still block other huge ones.

## The problem
The escrow is a signed 64-bit sum, and a stake is any positive 64-bit number. On a market with no limits, one bet of 2^63 − 1 was
accepted, and every later bet was rejected with `REASON_ESCROW_FULL`, for ever. The review of `0ee9350` found it.

## Why the earlier checks missed it
They asked only whether each decision followed the rules, and it did: nothing overflowed, and the rejections were correct. The
model's workload even filled the escrow on purpose, to reach that reason, and counted the rejections as a success. No check asked
whether one client could deny a market to the others.

## Options
| Option | Why not |
| --- | --- |
| A default `maxStake` | A lay's liability is up to 999 times its stake. It would not cover an operator who types the largest number to mean "no limit". And stored in the rules, it would make a repeated `CreateMarkets` conflict with a market made before the upgrade |
| A flat cap on one liability | Sound, but it refuses bets that do no harm, and a currency with small units may meet it |
| At most a share of the room that is left | With a 256th, some 6,000 bets block a stake of a million. With a millionth, it is a flat cap that also drifts |
| A 128-bit escrow | The API, the exports and the wallets all hold it in 64 bits |

The reserve is not one of a market's rules, so it covers old markets and explicit limits alike, and no format changed. Replicas
do not judge a decision again, so old logs replay as they were. A market that was filled before this stays full, and
`homeward audit` reports the bet that filled it.

10^12 minor units is ten thousand million pounds. A bet above that is still accepted while the escrow stays within 2^62.

## What it does not do
A client with a betting token can still send 4.6 million such bets, in about three minutes on one market. Only the operator
knows what a real bet is: `maxStake` and `maxLiability` are for that.
