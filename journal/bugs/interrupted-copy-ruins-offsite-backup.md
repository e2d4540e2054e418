# An interrupted copy ruined the copy before it

**Mended.** An operator who copied a backup as its page said, and was cut short, was left with a copy that a restore refused whole.

## How it showed

The page said to take the manifest first and the parts after it. Done onto the last copy, that replaced a good manifest with one that named a part which never arrived.

## Cause

The procedure changed the only copy in place. `cp` also empties each older part before it writes it again, so no order of files would have been safe.

## Fix

[The procedure](../../docs/backup.md#keep-a-copy-elsewhere) never touches the last good copy: it is a second `homeward backup`, or a copy into a new folder that is verified
before the old one goes. A restore is still all or nothing. To stop at the last good part, it would need the manifest to say how far each part reaches.

## Test

`TestACopyThatStopsHalfWayLeavesTheLastOneGood` runs the page's own commands, and stops after each.

## Cost

Room for two copies, and every part is copied each time. A second `homeward backup` has neither cost.
