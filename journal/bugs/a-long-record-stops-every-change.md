# With a long record of actions, no token could be revoked

**Mended.** A token that had leaked went on working, and the registry took no change at all.

## How it showed

A tester of the clients made and revoked tokens until the registry's market had 26,000 records. With 35 ms between the regions, `token revoke` then failed
every time, after 16 to 20 s, and the token went on betting. So did every other change. No fault was needed.

## Cause

Each change read the market from its beginning, at a round of renewals for each 100 records, and had 10 s in all. The market is never trimmed.
A recovery's note is such a change, so it could not have been written either.

## Fix

A change reads on from where the node last read, or from its saved copy if that is further on. It reads that point again, and starts from the beginning if the log no longer has it.
A node that is told of a recovery forgets the point, and does not use its saved copy until it has merged: the note that gave it up may lie behind either.
Nor does it use that copy before protocol 10, since an older release drops some of it. A tester showed that such a copy can live on into protocol 10, so a whole one now bears a mark, which that release drops too. So the model (`merge.pml`, in `ccb1f64`), in which a read sees the whole log, still holds.

A read now also fails if a recovery comes between two of its pages. It would have added up two logs.

## Test

`TestAChangeIsMadeHoweverLongTheLogIs`.

## Cost

After a recovery, and after a restart before protocol 10, a node still reads the whole market once. If that takes over 10 s, the change that waited for it fails,
and says to try again. The next try at that node goes on from there.
