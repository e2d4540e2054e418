# A replaced machine of the last release is believed by a node that never met it

**Open.** It is possible only until every node is upgraded.

## How it showed
In [twice.pml](../../model/twice.pml) with `NO_MEETING_FIRST`, as a sibling of [a replaced machine that was never refused](a-replaced-machine-of-the-last-release.md).

## Cause
Boots of `2920495c` have no order, and protocol 12 passes none on. A node that missed the old machine's last start, or has lost its disk since, takes that boot for the newest.
If the regions are then cut apart with one machine each, both can accept one key.

## Fix
None yet. Upgraded nodes would have to agree on the order among themselves, while others that cannot do so still vouch.

## Test
`TestAReplacedMachineOfProtocol12IsRefusedByANodeThatNeverMetIt`, which is expected to fail.

## Cost
Such a machine must be stopped before it is replaced.
