# In two cases, a node cannot tell a second ledger from its own

**A limit.** It follows that ledger, where it should stop. No covered fault is known to start one.

## How it showed
By reading. These are what is left of [the guard's blind spots](the-guard-has-blind-spots.md).

## Cause
- A node meets the second ledger, and is ended while its disk takes no write. At its next start it has no hold, and may not know that its last entries were committed.
- The ledgers parted before protocol 12, and ended that time at the same index and epoch. Those entries have no hash of their data.

## Fix
For the first there can be none: the disk is the same as if the node had met nothing. But its records now always outlast that. A node that cannot copy them to
`set-aside/replaced.jsonl` stops, where it used to go on, and the copy is no longer cut short at 32 MiB.

For the second, the hashes cannot change: a saved state, a trimmed witness and a cursor have only the index and the epoch, and [an attempt stopped sound nodes](../limits-of-exactly-once.md#what-was-narrowed).
Two full replicas could compare the old entries themselves. That is not built: it would read every old log, to find only a fork that is older than protocol 12.

## Test
`TestASecondLedgerHoldsADiskThatTookNoChangeAtAll` and `TestLedgersThatPartedBeforeTheChainDiffer` are expected to fail. `TestATailThatCannotBeCopiedOutIsNotReplaced` passes.

## Cost
Answered bets can leave a ledger. The copy may take room from a full disk's reserve, and a node with no room even there waits for some.
