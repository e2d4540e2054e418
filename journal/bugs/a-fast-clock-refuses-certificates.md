# A clock that is fast past the end of a certificate refuses it

**Open.** The node refuses a peer or does not start, until its clock is set right. Nothing is lost.

## How it showed
It is what remains of [a wider bug](a-wild-clock-refuses-certificates.md).

## Cause
A node cannot tell such a clock from a certificate that has really expired:

- At a start it has no other clock. A machine that was switched off for two years sees the same.
- While it runs, a jump that stays within its own certificate's dates may have been the correction of a slow clock.

## Fix
None that still refuses an expired certificate. The monotonic clock was tried, and settles only a jump beyond the node's own dates. The peer's word is no use, since the holder of a stolen, expired key would give the same.

The cause is named, though. `status` gives the node's time and the certificate's end, and a node that does not start says to check its clock.

## Test
`TestAFastClockTakesAPeersOlderCertificate` is expected to fail. `TestAClockThatRefusesCertificatesIsNamedInsteadOfTheLinks` passes.

## Cost
Two more fields in a node's status.
