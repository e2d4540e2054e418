# The referee forgot the first of two salvages

**Mended.** The check failed a run in which nothing was wrong.

## How it showed
Seeds 65 and 229 of 300 of the test of harried reconciling, of which CI plays 24: "the witness forgets only what is safe".

## Cause
A salvage lets a witness begin at the last entry that both regions had. In seed 229 that was entry 40. A second salvage then found only 29,
since that cursor is not saved and the disks had restarted. The witness still began at 40, and an empty replica skipped to there, as the first plan allows.
The referee excused only what the newest plan allowed.

## Fix
It asks each earlier salvage too, as far back as the entry was inherited.

## Test
`TestReconcilingUnderAimedFaultsEndsOrRaisesItsAlarm`, with `-harried 300`.

## Cost
None.
