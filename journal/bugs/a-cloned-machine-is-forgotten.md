# A machine that was replaced from a copy of its own disk is forgotten

**Mended.** Boots have an order, and a node keeps only the newest of each peer.

## How it showed
An independent test of replacements cut a witness off, left it running, and started another from a copy of its disk. It restarted that one 72 times.
With the regions cut apart and a witness on each side, one key was accepted with two stakes, in both of two runs.

## Cause
Peers kept [replaced machines](a-replaced-machine-comes-back.md) in a list of their own, and knew one by its successor's being on another disk.
A copy of a machine that has made no write since looks like the same disk. So the original was listed only among restarts, of which 64 were kept.

## Fix
[One number that only grows](../an-order-of-boots.md) replaces the lists.

## Test
`TestAClonedMachineLetsNoKeyBeAcceptedTwice` plays the fork on whole nodes. `TestNothingMakesANodeForgetAReplacedMachine` adds old news, and a peer that never met the original.

## Cost
See that decision.
