# A late reopen undid the emergency stop

**Mended.** Bets got in after `market suspend --all` had exited 0 and the list had shown no open market.

**Since replaced.** `suspend --all` is now [a halt](../a-halt.md), which touches no market and needs no marks.

## How it showed

A reopen waited in a paused node while `suspend --all` ran. When the node woke, the market opened. The page admitted the race, and the check that it advised could not see it.

## Cause

The command passed over a market that was suspended already. Its version stayed, so the reopen that named it still matched.

## Fix

Every listed market gets a suspension of the kind that it has. A renewal names the version that it follows. The ledger now accepts a blanket suspension
that names a blanket one, and still rejects any other of a suspended market. If somebody gets there first, the command goes by the rejection and tries again, until one is accepted or the market is closed.

Only the owner's decision changed, and older replicas apply the record as they would any other, so this needs no version of the protocol. An older *owner* rejects the
second blanket suspension. The command then finishes the rest, and fails, saying so.

## Test

`TestNoReopenThatWasOnItsWayUndoesSuspendAll`, `TestSuspendAllHasTheLastWordOnAMarketInPlay`, `TestSuspendAllSaysIfAnOlderOwnerCannotRenewASuspension`, and with real processes
`TestADelayedReopenCannotUndoSuspendAll`.

## Cost

A record for each suspended market, in each run. After a run, a trader's reopen must name the new version. If two runs race under an older owner, a market can lose its mark, and must then be reopened by itself.
