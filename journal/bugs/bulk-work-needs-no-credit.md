# One token's bulk work shares an owner's queues with others' bets and suspensions

**Open.** One token's ordinary job fails another's bets and suspensions.

## How it showed

An independent test of overload sent self-exclusions on two streams, and up to half of a trader's suspensions expired. It also created 500,000 markets in 50 calls at once, and half of another token's bets failed for a minute. The same calls, one after another, did no harm.

## Cause

Neither kind was metered. A change of an account shares one queue with suspensions and halts. A creation shares the bets' queue, which refuses every token once it has stood for 300 ms.

## Fix

Half is done. Every change now needs [a place](../places-and-turns.md), and a token's batches take turns. But at an owner, tokens still share each queue, and stops share theirs with other changes. Turns there were built, and left out.

## Test

`TestWritesThatComeInBulkAreMetered` floods with each kind of write. Its part for an entrance passes, and that for a slow owner is expected to fail.

## Cost

A market takes bets for longer than its trader meant. Every refusal is undecided, so nothing is lost.
