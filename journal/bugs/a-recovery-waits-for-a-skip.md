# A recovery kept waiting the empty voter that it needed

**Mended.** No release had it, and nothing was lost.

## How it showed
In seed 9064749, at `ef7747f9`, a recovery was won ten times, and no grant committed.

## Cause
An owner keeps an empty replica waiting for up to 1 s for a point to skip to, if the replicas that have logs are a majority. It counted one that could not acknowledge until something had committed without it. The owner gave up its epoch before the second was over, and the next began the wait again.

## Fix
It counts only replicas that can acknowledge meanwhile.

## Test
The script `a-recovery-needs-an-empty-voter`.

## Cost
That replica replays the log, and copies no files.
