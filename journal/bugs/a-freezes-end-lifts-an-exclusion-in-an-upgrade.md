# During the upgrade, ending a freeze lifted a self-exclusion

**Mended.** An excluded customer could bet, even once the upgrade had ended. The fix and its test have since gone, [with protocol 12](../protocol-12-leaves.md).

## How it showed
An independent test of stops upgraded all but the witness, excluded and froze an account, and ended the freeze. The next bet was accepted.

## Cause
Under protocol 12 an owner judged a reopen as `2920495c` does, although it [remembered the exclusion](an-old-freeze-hides-an-exclusion.md).

## Fix
The owner leaves that reopen undecided, and says why. Once protocol 13 is in force, the same request ends only the freeze. Nothing new is written, so no replay changes.

An accepted entry with the status "excluded" would make the reopen's own retry a conflict. A rejection is final, and protocol 12 has no reason that says what is wrong.

## Test
`TestDuringTheUpgradeTheEndOfAFreezeLiftsNoExclusion`, with the real release.

## Cost
The reopen waits for the last node. An exclusion that names the freeze's version ends it meanwhile.
