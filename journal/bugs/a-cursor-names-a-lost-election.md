# A cursor is refused although a recovery gave up no record

**Open.** A feed reader, an export or a backup must start again, though all that it has read is still in the ledger. [The feed's page](../../docs/feed.md#when-a-cursor-is-refused) says that a refusal means otherwise.
No record is lost, repeated or wrong.

## How it showed

A tester of the SDK found it. North died, and an export read on past South's grant, with no new bet. South and the witness then lost their disks, and North went on with `recover --accept-loss`.
A fresh export equalled the old file line for line, but the old file's cursor was refused. It takes more than the faults that are covered.

## Cause

A cursor moves over every entry, also one with no records for its reader, such as a grant. It is refused if the log lacks that entry. It does not say where its last records were.

## Fix

None yet. To start again is safe, and a cursor that goes on in the wrong history is not.

We tried handing out a cursor that stays at the last entry with records. That mends this case. But a reader that had passed a recovery then went on at a replica which that recovery had given up,
and took its records. Another went on in a second ledger. Only entries without records had told those histories apart.

A cursor could hold both places, and go back to the earlier once an owner has confirmed a recovery with loss, if no landmark lies between them. That needs a new format of cursor, and has not been built.
It would still refuse a reader that had passed a landmark, which may have read another ledger.

Export again, into a new file or schema. If the old one has no rows that the new one lacks, nothing that you had read was lost.

## Test

`TestACursorGoesOnIfOnlyAnElectionWasGivenUp`, which is expected to fail. `TestACursorThatHasPassedARecoveryReadsNothingThatItGaveUp` passes, and failed with the fix that was tried.

## Cost

None.
