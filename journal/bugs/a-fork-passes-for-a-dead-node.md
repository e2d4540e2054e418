# A node that had met a second ledger passed for any dead node

**Mended.** `status` said that bets were safe, and that the node would catch up by itself. With several nodes in its region, only a ticket was raised.

## How it showed

An independent test of monitoring forked a ledger, waited for a node to stop with its `homeward.hold`, and asked `status`.

## Cause

The node wrote why into its log and its hold, and told nobody else.

## Fix

Once the hold is written, it tells the peers that it hears, by the console's notes. Their statuses pass that on. `status` and the console then say that bets are not safe, and give no other advice, and `HomewardTwoLedgers` pages.

A peer keeps this only in memory. The hold is still what protects the disk.

## Test

`TestTheOthersTellOfAForkUntilItsNodeRunsAgain`. Real nodes, forked by a `recover` over old disks, also made a real Prometheus page.

## Cost

Such a node takes up to 1.5 s longer to exit. It does nothing else meanwhile.
