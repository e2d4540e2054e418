# A backup could end on the side that a recovery gave up

**Mended.** It then said that it held every acknowledged record, and lacked those made since the recovery. So could an export. Its next run was refused.

## How it showed

By reading, and then in a test of the feed. It takes `recover --accept-loss`, a replica that was given up and still runs with more entries than the new owner has,
and a node that hears the owner and then, before the owner has reached that replica, reads from it.

## Cause

A stream asks the owner where a shard ends, and the nearest replica for the entries. It was done once it had passed that index, whatever their epochs.

## Fix

A stream that passes its end in another era fails as `unavailable`. The reader tries again, and is then refused if it is on the side that was given up.

## Test

This check has since given way to [cursors on the chain](../cursors-on-the-chain.md), whose tests play the same stories. These were its own:
`TestAStreamDoesNotEndInAHistoryThatItsOwnerHasLeft`.

## Cost

A backup or an export during which a shard enters a new era may move to another node once.
