# A node that took a removed name could be turned away by a peer that missed its add

**Mended.** A shard whose majority needed both then waited. Nothing was lost.

## How it showed
We knew of it from [the design](../one-history.md), for an operator whose clock is slow. Reading `node add` showed a second way, with sound clocks: an old copy of the folder, which still has the removed machine's certificate.

## Cause
A peer believes such a name only under a certificate that is dated after the removal. An owner's clock dated the removal, and the operator's the certificate.

## Fix
The status says when each name was removed. `node add` issues the certificate again if it is earlier, and dates it no earlier than that. A certificate is good from 30 days before its date, so it works at once.

Believing any newer introduction would need no date. But a removed machine's key could then join the cluster again.

## Test
`TestANameThatIsUsedAgainIsBelievedThoughTheOperatorsClockIsSlow` and `TestANameThatIsUsedAgainGetsACertificateFromAfterItsRemoval`.

## Cost
One field in the status. It does not help if the two clocks are over 15 days apart. `certificate renew` asks no node, so it must not be run while the operator's clock still shows a time before the removal.
