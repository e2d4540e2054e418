# A refused machine kept cutting off its replacement

**Mended.** A node keeps a stream from each of two boots of a peer.

## How it showed
An independent test of replacements left the old witness running with no address, and then killed North. Nearly every bet stayed undecided for 5 s, and `status` blamed the links.

## Cause
The transport kept one stream from each peer on each channel. Whichever machine dialled closed the other's, and that one dialled again.

## Fix
A stream replaces that of its own boot. One of a third boot replaces that which has been idle longer. The node still decides whose frames count, and so can tell a boot that it is too low.

## Test
`TestASecondMachineOfOneNameDoesNotCutOffTheFirst`.

## Cost
Three machines that run at once under one name still cut each other off.
