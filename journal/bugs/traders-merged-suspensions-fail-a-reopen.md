# A reopen by prefix failed beside traders' merged suspensions

**Mended.** It had done all its work. No release had this.

## How it showed
In an independent test of stops, traders suspended a market nine times. `reopen --prefix` then ended its own suspension, and still exited 1.

## Cause
A merged suspension that was not all blanket ones had no id, whether it included one or not. So the command had to suppose that it included its own.

## Fix
One that includes a blanket suspension has the id `*:*`. Only that puts a reopen in doubt. `reopen --blanket`, which exited 0 beside such a one, now makes the same check.

## Test
`TestAReopenByPrefixSucceedsBesideTradersSuspensionsThatWereMerged` and `TestABlanketReopenFailsIfOneWasMergedWithATradersOwn`.

## Cost
None.
