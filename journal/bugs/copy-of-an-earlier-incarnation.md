# A snapshot passed for intact, and `recover` then lost bets

**Mended.** A disk that was put back to a snapshot was found intact if its node had started empty or old in between, and `recover` without `--accept-loss` then gave up bets.

## How it showed

The witness stood in for a bet, North died, and the witness lost its disk. `recover` refused. The operator restored a snapshot of the witness, and it went ahead.

## Cause

A peer remembered the mark of one incarnation of each disk. A snapshot has the incarnation from before.

## Fix

A peer remembers the highest mark of each of a node's last 16 incarnations, and tells the one that the node speaks from.

## Test

The script `a-copy-of-an-earlier-incarnation`, and `TestAPeerIsToldTheFurthestThatItsDiskWasSeenToCome`.

## Cost

None. Marks are kept in memory, so a rollback still goes unnoticed if every peer has restarted since.
