# An upgrade forgot the leap that an earlier loss owed

**Mended.** After an earlier release had accepted a loss, and the cluster had been upgraded, the reopen of a lost suspension could end a new one.

## How it showed
It was [given up knowingly](../a-halt.md#the-leap), as needing a reopen that is delayed across an upgrade. But a client that is in doubt may send its reopen again at any time. It has been seen only in a unit test.

## Cause
Before protocol 12 a version leapt at its market's first change after a loss. That rule was taken out, so a market that had not changed by the upgrade used the lost versions again.

## Fix
Such a market leaps at its next change, as it would have. The epoch still says that there was a loss. Every release replays that record, so it needs no gate.

## Test
`TestAReopenThatAnEarlierReleaseLostEndsNoNewSuspension`.

## Cost
One comparison for each record.
