# A reopen ended a suspension that it did not name

**Mended.** A market took bets while its match, or another trader, had it suspended.

## How it showed
Independent tests of a trading desk found three ways.

- A trader suspended and reopened one market of a match that `suspend --prefix` had stopped.
- A trader's reopen was on its way as `suspend --prefix` ran, which passed over a market that was suspended already.
- A `reopen --prefix` was held up in a paused node, listed the suspensions of a second goal, and ended those.

A test of the Go SDK also found that `SetStatusByPrefix` could close markets and return an error that means "nothing was recorded".

## Cause
A market had one status for all its suspensions. A blanket suspension had no id, and no time that a list showed. The SDK did not count its calls in bulk as writes.

## Fix
[Each suspension stands by itself.](../each-stop-by-itself.md) `suspend --prefix` gives one to every market, and prints its id. `reopen --prefix` ends only those of its own prefix from before it began, or the one that it names.
Once a change may have been made, every error is an `InDoubtError`.

## Test
`TestASuspensionStaysUntilThatVeryOneIsEnded`, `TestALateReopenDoesNotGetPastASuspensionByPrefix`, `TestAReopenByPrefixThatIsHeldUpEndsNoNewerSuspension` and `TestAChangeByPrefixThatIsHalfMadeIsInDoubt`.
`TestNothingGetsPastAStopWhileOthersOverlapItUnderFaults` overlaps every kind of stop on a real cluster.

Four checkers had the one status as their rule, so none could see this. Each now keeps the stops in force.

## Cost
Protocol 13 and batch format 7. A suspension's record grows by 2 bytes, a market in memory by 32, and each suspension in force takes about 60 more there and in checkpoints. A bet still looks only at the status.
A program that suspends a market twice must reopen it twice.
