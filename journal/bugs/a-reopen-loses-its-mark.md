# A reopen of everything took another's mark for its own

**Mended.** A `market reopen --all` that stalled through a `recover --accept-loss` could end the suspensions of a later `suspend --all`.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed
In a test of the SDK. The recovery gave up the reopen's [mark](running-reopen-undoes-suspend-all.md) in North. A second reopen began and ended, and its marks took that position.
`suspend --all` found North's marks quiet, and left its own only in South. The first reopen woke, heard from North first, and opened every market that it had yet to list.

## Cause
A reopen knew that its mark was gone only if the market had fewer records than before.

## Fix
It reads its own mark with those that follow, and stops if the record there has another request id.
A recovery can also [give up the stop's own mark](a-recovery-gives-up-marks.md).

## Test
`TestAReopenWhoseMarkWasGivenUpEndsNoLaterSuspension`.

## Cost
One more record in a read.
