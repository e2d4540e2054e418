# A reopen with no version ended a later suspension

**Mended.** `market reopen` and the SDK, given no version, could end a suspension that was made after they were called.

## How it showed

It was found by reading, and then reproduced: a second suspension arrives while the SDK's read is held up, and the reopen is accepted.

## Cause

Both read the market's version for the caller. A failover or a paused node can hold that read up, and it then shows a suspension that the caller never saw.

## Fix

Neither reads it any more. A reopen with no version is refused, as the API has always refused it. No quicker read would do: the caller decided before it was sent.

## Test

`TestAReopenWithNoVersionEndsNoSuspension`, `TestARepeatedReopenCommandCannotUndoALaterSuspension`.

## Cost

Scripts and programs that gave no version now get an error, which says what to give.
