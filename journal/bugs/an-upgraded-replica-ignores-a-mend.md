# An upgraded replica ignored a mend once it had chosen to keep its old index

**Mended.** No release had this.

## How it showed
An independent test of upgrades rotted one entry in both regions, and killed a node just after the upgrade. A minute later `mend` gave the entry back, and the shard stayed stopped.

## Cause
The replica [stopped trying the entry](an-upgrade-waits-on-a-store-with-no-volume.md) once it had noted that the old runs stay. It waited only for its restart, and that waits to hear every node.

## Fix
It tries the entry for as long as the runs lie unused. Once every entry reads, it drops them, calls the restart off, and replays.

## Test
`TestAnOldIndexThatLacksAKeyOfTheLostEntryIsNotUsed`. The restart [has since gone](a-kept-index-may-lack-a-lost-key.md).

## Cost
One failed read a second while the restart is due.
