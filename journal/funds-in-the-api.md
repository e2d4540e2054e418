# Funds in the API

2027-01-08. This stands.

- **Decision:** the writes of accounts are items of `MoveFunds`, a statement's lines are a message of their own, and a funded bet enters at its account's home.
- **The number:** no new stream for writes, where `26e2da2` had a stream and a batch call with six kinds of message.
- **Price:** an item is a wider union, and curl has no form in bulk.

## The form in bulk
| Option | Why not |
| --- | --- |
| `WriteBatch` and `WriteStream`, as built at `26e2da2` | That commit had no `MoveFunds`. Today they would need their own copy of credits, of a bad JSON item failing alone, and of the SDK's outbox |
| More kinds on `PlaceBets` | A role is checked when a stream opens, so a `bets` token would reach the code that moves money |
| **More kinds on `MoveFunds`** (built) | |

The Go SDK still sends a change of status as a call of its own, so that a self-exclusion never queues behind a settlement. The SDKs for TypeScript and Java send all three writes that way.

## An entry is no record
A debit has a market, an account, a request id, a bet and the outcome "accepted", even if its bet was then rejected. As a `Record` with one more kind, a reader that had set `allKinds` before
funds existed could take it for a bet. So it is another message, in another field of the feed and of an answer, which old code cannot see.

Its key has a kind all the same, `RECORD_KIND_ENTRY`. We first thought that an empty market could mark it. But then a bet's resolve that lacked its market would have aborted a deposit.

## Where a funded bet enters, and when it is hedged
The debit comes first, so an SDK with no region of its own starts at the account's home. One that has a region enters there, since the way to the other costs a whole round trip.

A funded bet is hedged after 120 ms, like a plain one. At `26e2da2` a wait of 240 ms added as much to every failover. The Go SDK withholds hedges from a shard that answers late, and
two healthy round trips would have counted as late. So a funded bet's trip is timed from 40 ms after it leaves. A release or payout to a funded account takes three round trips, and is hedged after 360 ms.
Neither rule was measured by itself.

## Decide again if
Front ends need to exclude a customer without a token that can also deposit. That would be a new role, and `SetAccountStatus` would have to leave `MoveFunds`.
