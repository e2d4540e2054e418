# A replaced machine that ran the last release was never refused

**Mended.** A boot with no order takes its place when a node first meets it. That code and its tests went with protocol 12.

## How it showed
An independent test of replacements upgraded both regions, and left the witness on `2920495c`. It cut the witness off and replaced it.
With the regions cut apart and a witness on each side, one key was accepted with two stakes.

## Cause
That release draws its boots at random. [The order of boots](../an-order-of-boots.md) left them out, so they superseded nothing, and nothing superseded them.

## Fix
A node saves such boots of each peer in the order in which they first confirmed one of its frames. Each comes just after all that the node knew before, and only the newest is taken.
On a disk of `2920495c`, it begins with the boots that the saved marks name.
It forgets none: after 4,096 of one peer it refuses new ones, until that peer is upgraded.

We did not build the rule that needs no list, which takes a new boot only if it is met before it is vouched for. A node that started late after a power cut would refuse its sound peers for good.

## Test
`TestAReplacedMachineIsRefusedInProtocol12Too`, and `UNORDERED` in [twice.pml](../../model/twice.pml).

## Cost
A refused process of `2920495c` cannot be told so. If an old machine has superseded it, an operator must restart it.
[A node that never met the old machine](an-unmet-boot-of-the-last-release.md) still took it.
