# Creations and changes of accounts need no credit, so a flood of them keeps others out

**Open.** One token's ordinary job fails another's bets and suspensions.

## How it showed

An independent test of overload sent self-exclusions on two streams, and up to half of a trader's suspensions expired. It also created 500,000 markets in 50 calls at once, and half of another token's bets failed for a minute. The same calls, one after another, did no harm.

## Cause

Neither kind is metered. A change of an account shares one queue with suspensions and halts. A creation shares the bets' queue, which refuses every token once it has stood for 300 ms.

## Fix

None has been tried. Both need credits, and a single self-exclusion must still get through an overload.

## Test

`TestWritesThatComeInBulkAreMetered`, which is expected to fail. It checks the cause, and plays no flood.

## Cost

A market takes bets for longer than its trader meant. Every refusal is undecided, so nothing is lost.
