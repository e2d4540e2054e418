# A stand-in that flapped flooded the log

**Mended.** A region that was about `stand_in_after` behind caused a thousand lines of log a second, which hid the real events.

## How it showed
On real processes, with 11,324 lines in 10 s.

## Cause
Each beginning and end of a stand-in was an event, and such a region causes one with every few entries.

## Fix
A stand-in that begins again within 5 s is told as one, which ends once it has stayed over for 5 s (`core/shard/lag.go`). The rule for release is not damped: the witness may count only while the region is late.

## Test
`TestAStandInThatFlapsIsLoggedAsOne`.

## Cost
The end of such a stand-in is logged 5 s late. The status and `durableIn` are exact.
