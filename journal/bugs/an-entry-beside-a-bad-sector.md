# An uncommitted entry beside a bad sector restarted its node for ever

**Mended.** A node with the longest log won each election, stopped, and repaired nothing. Its shard took no bets meanwhile. Nothing was lost.

## How it showed
Seed 32001452. North-1 had two bad bits and a bad sector in one segment, and restarted. It then stopped every 0.7 s with "entry 63 waits for a copy from a peer", and each repair cut back no replica.

## Cause
The healer reads a segment in blocks of 4 KiB, so it took every entry in the bad sector's block for bad, and refused to read them. Entry 63 was one, and was not committed, so its replica could not wait for it.
The repair read that entry by itself, which worked, and so left it.

## Fix
A repair that leaves committed entries to the healer judges the others by the healer's own image of the segment (`cutBackIn`).

## Test
`TestARepairLeavesNoUncommittedEntryInABadBlock`, and `TestAnUncommittedEntryBesideABadSectorStopsItsNodeOnlyOnce`, which plays its story.

## Cost
A repair may cut back a replica whose uncommitted entry could still have been read, if that shares a block with a bad sector. The replica then counts as having lost data until it is vouched for.
