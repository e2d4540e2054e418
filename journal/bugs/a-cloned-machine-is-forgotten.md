# A machine that was replaced from a copy of its own disk is forgotten

**Open.** Stop a machine for good before you start its replacement.

## How it showed
An independent test of replacements cut a witness off, left it running, and started another from a copy of its disk. It restarted that one 72 times.
With the regions cut apart and a witness on each side, one key was accepted with two stakes, in both of two runs.

## Cause
Peers keep [replaced machines](a-replaced-machine-comes-back.md) in a list of their own, and know one by its successor's being on another disk.
A copy of a machine that has made no write since looks like the same disk. So the original is listed only among restarts, of which 64 are kept.

## Fix
None yet. A longer list would only put it off.

## Test
`TestNoNumberOfRestartsPushesOutAClonedMachine`, which is expected to fail. It shows the original being taken again, and not the fork that can follow.

## Cost
Both regions can accept one key.
