# A joined copy that keeps its ISO date is paid again

**Mended.** The command exited 0. So did that of `2920495c`.

## How it showed
An independent test of files paid 80 deposits under `2027-03-12T22:05:40`. Their copies, under ids such as `2027-03-12T10:05:40PM` and `2027-03-12-2205`, were refused alone.
Joined to the originals, all 80 were paid again. It takes a custom cell format to write such ids.

## Cause
`mayBeOne`, in `ops/payments/joined.go`, clears any two ids that begin with an ISO date. It assumes that they were compared by value, but these times cannot be.

## Fix
A file [needs its maker's total](../repeats-in-files.md), which a joined file exceeds. `joined.go` is gone.

## Test
`TestAJoinedCopyOfAPaidTimeIsRefusedAlthoughItKeepsItsDate`, and `TestAPaidLineIsRefusedUnderAnyValue` for the copy alone.
The tests of spelling have since given way to `TestNoFileIsReadBothAsItWasWrittenAndAsItWasSaved`, with [a new rule](../names-in-files.md).

## Cost
A total that is taken from the joined file shows nothing.
