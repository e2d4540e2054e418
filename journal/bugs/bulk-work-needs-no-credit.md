# One token's bulk work shared an owner's queues with others' bets and suspensions

**Mended.** One token's ordinary job failed another's bets and suspensions. Every refusal was undecided, so nothing was lost.

## How it showed

An independent test of overload sent self-exclusions on two streams, and up to half of a trader's suspensions expired. It also created 500,000 markets in 50 calls at once, and half of another token's bets failed for a minute. The same calls, one after another, did no harm.

## Cause

Neither kind was metered. A change of an account shared one queue with suspensions and halts. A creation shared the bets' queue, which refused every token once it had stood for 300 ms.

## Fix

Every change needs [a place](../places-and-turns.md), and a token's batches take turns. At a replica, stops have a queue of their own ahead of all others, and in each queue a token's calls wait apart from the others'.

## Test

`TestWritesThatComeInBulkAreMetered` floods with each kind of write in simulated time, and `TestNoFloodOfWritesShutsOutAnotherToken` on real processes. The second fails on `2920495c`. It gives each kind five rounds to show a clean one, since a busy machine can spoil any.

## Cost

A stop can overtake a reopen that was sent just before it. Calls that are open together never had an order.
