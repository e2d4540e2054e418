# A salvage began its generation with the protocol of the command, whatever the nodes spoke

**Mended.** It came with protocol 13, so no release had it.

## How it showed
An independent test salvaged in the middle of an upgrade. An old witness signed, and was then refused, so every shard stopped. And the old command took upgraded nodes back to protocol 12.

## Cause
Nothing compared the two.

## Fix
`found` and `salvage` refuse such nodes before they stop any. A node saves no plan of another protocol than its own newest.

## Test
`TestNoGenerationIsBegunOnANodeOfAnotherRelease` and `TestANodeSavesNoPlanOfAnotherProtocol`.

## Cost
The remaining nodes must be upgraded before a salvage.
