# A cursor was refused although a recovery gave up no record

**Mended.** A feed reader, an export or a backup had to start again, though all that it had read was still in the ledger. No record was lost, repeated or wrong.
One that has passed a recovery which is then given up [was still refused](a-cursor-names-a-lost-recovery.md).

## How it showed

A tester of the SDK found it. North died, and an export read on past South's grant, with no new bet. South and the witness then lost their disks, and North went on with `recover --accept-loss`.
A fresh export equalled the old file line for line, but the old file's cursor was refused. It takes more than the faults that are covered.

## Cause

A cursor moves over every entry, also one that shows its reader nothing, such as a grant or a change to the registry. It was refused if the log lacked that entry. It did not say where its last records were.

## Fix

A cursor now holds a second place for each shard, its fallback: the last entry that showed the reader records, or was a landmark, or began an era (`server/feed/fallback.go`).
If a replica lacks the first place, the stream goes on from the second, provided that:

- The shard's owner confirms that it is in a later era, and one that a loss can have led to. That is the test by which a replica sets its own log aside.
- A replica in that same era has the fallback, with the same fingerprint.
- Every other shard can go on too. Until that is known, the reader gets no record of any.

We first tried handing out only the earlier place. But a reader that had passed a recovery then went on at a replica which that recovery had given up,
and took its records. Another went on in a second ledger. Only entries without records had told those histories apart.

## Test

Fallbacks have since given way to [cursors on the chain](../cursors-on-the-chain.md), whose tests play the same stories. These were its own:
`TestACursorGoesOnIfOnlyAnElectionWasGivenUp`, those in `fallback_test.go`, and on real processes `TestACursorGoesOnIfARecoveryGaveUpNoneOfItsRecords`.
`TestACursorThatHasPassedARecoveryReadsNothingThatItGaveUp` failed with the first fix that was tried.

## Cost

Under protocol 11 a cursor has a third format, of 1 to about 12 more bytes for each shard. Nothing that nodes send to each other has changed.
An older cursor does not say where its last records were, so it can go back only to where it was when this release first read it.
Fallbacks are left out of a cursor that would not fit in a request with them, which takes over a thousand shards.

A cursor that might fall back is judged only once every shard has an owner. Until then its reader gets `unavailable`, where it was refused at once.
