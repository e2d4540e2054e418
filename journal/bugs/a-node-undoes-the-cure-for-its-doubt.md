# A running node undid the cure for its lost registry

**Mended.** No release had it. Nothing was lost, but every salvage was refused.

## How it showed
An independent test of [the last fix](a-stale-peer-ends-a-doubt.md) removed the two files that the log named, and restarted the node 4 s later. It still doubted every token.

## Cause
The node had saved a peer's copy with the mark `InDoubt`, and the scrub of small files wrote that back within 2 s.

## Fix
The scrub leaves such a copy alone. Either file that remains still makes the next start doubt.

We did not have it hold back only when both files are gone: an operator may remove them one at a time.

## Test
`TestARunningNodeDoesNotUndoTheCureForItsDoubt`.

## Cost
If that copy rots too, the node needs another from a peer after its next start.
