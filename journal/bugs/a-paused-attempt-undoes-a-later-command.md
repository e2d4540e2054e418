# A command's first attempt, left in a paused node, undid a later command

**Mended.** A node that had been removed became a member again, after its operator had been told to erase it. `status` said that all was well.

## How it showed
A tester of the operator's tools found it with real nodes. `node add` asked north-1, which was paused, and after 15 s another node. `node remove` followed. North-1 then woke, and made the add.

## Cause
A request named no position and no deadline, so it was good for ever. Drains and a region's changes were the same.

## Fix
Each attempt names the registry's position, in the header `Homeward-If-Registry-At`, and is refused if a node or region has been changed since. The refusal says where the registry is, and the command tries again from there.
Revocations name no position: one that comes late errs on the safe side.

At first any change refused an attempt, so the 21st named no position. A second tester reached that beside a program that kept making tokens, and paused it.
A third found that a stale attempt still got in if it shared a record with the change that outdated it. It now waits for that record.

## Test
`TestAnAttemptThatWasGivenUpUndoesNoLaterChange`, `TestOnlyAChangeOfANodeOrRegionOutdatesAnAttempt` and `TestAStaleAttemptSharesNoRecordWithTheChangeThatOutdatesIt`.

## Cost
A change that races another takes one more call. A node of an earlier release ignores the header.
