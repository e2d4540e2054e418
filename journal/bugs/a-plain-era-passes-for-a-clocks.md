# A second ledger of an earlier build can pass for a recovered one

**Open.** A node that such a ledger's owner contradicts sets its log aside and follows, where it should stop. The true log stays in `data/set-aside/`.

## How it showed

By reading, and then in a test of the rule. It takes a recovery or a restore under protocol 7, and then a second ledger, which no covered fault can start.
That ledger must have heard of the recovery, and elected an owner, on a build of protocol 8 or 9.

## Cause

Those builds sent a log that was never recovered to the next multiple of 1,024 among the eras. The release before them took a recovery's era from the clock, and so used the same numbers.
They are [now read as a recovery's](a-clocks-era-passes-for-plain.md).

## Fix

None that serves both. The two kinds of log have the same epochs, and under protocol 8 neither has a landmark, so nothing that is stored tells them apart.
To read those eras as plain again would stop the nodes that a real recovery had given up, and take from that recovery the rules that keep their logs and registries from winning.
To do so only when a node is contradicted would not close the hole: a log in such an era draws a lossy one as soon as it stands after hearing of a higher.

## Test

`TestAReplicaStopsForASecondLedgerInAnEraThatWasOncePlain`, which is expected to fail.

## Cost

None. If a node logs that its log has parted, and no recovery gave it up, follow [Two ledgers](../../docs/operating.md#two-ledgers).
