# A replaced machine of the last release was believed by a node that never met it

**Mended.** It took a node of `2920495c` beside upgraded ones.

## How it showed
In the model of replaced machines, as a sibling of [a replaced machine that was never refused](a-replaced-machine-of-the-last-release.md).

## Cause
Boots of `2920495c` have no order, and protocol 12 passes none on. A node that missed the old machine's last start, or has lost its disk since, takes that boot for the newest.
If the regions are then cut apart with one machine each, both can accept one key.

## Fix
No node of protocol 12 runs in a cluster any more, so every boot has an order. A machine that still runs that release is refused when it connects.

## Test
This bug's own test went with the boots that have no order. `TestMarksWithBootsOfNoOrderAreRecalled` checks that disks which name them still open.

## Cost
The upgrade from `2920495c` takes a stop.
