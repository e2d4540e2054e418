# A wall clock outside the certificates' dates cuts its node off

**Mended.** The node refused its peers or did not start. Nothing was lost. What stays open is [a fast clock that cannot be told from an expiry](a-fast-clock-refuses-certificates.md).

## How it showed
A tester of the core found it with real nodes. South's clock was put back by 40 days, and the witness restarted. When North then died, no bet was taken. `status` blamed the links.

## Cause
A handshake judges a certificate's dates by the node's own wall clock. Certificates are good from 30 days before they are made, for two years.

## Fix
While its wall clock is outside its own certificate's dates, a node judges by the time at which it loaded that, plus what the monotonic clock has counted since. So a clock may jump by years either way, and certificates that have really expired are still refused. This mends the tester's cases.

The first fix judged only a slow clock, by the making of the node's own certificate. We then thought that a fast one could not be told from an expiry, and had overlooked the monotonic clock.

A slow clock still refused a peer's newer certificate, and kept its node from starting. The start of a certificate's dates is no longer held against either: the authority has signed it, so it has been made.
`crypto/tls` chooses the time before it sees the certificate, so the node calls `x509`'s verification itself (`transport/credentials/peers.go`).
A running node still takes up no such certificate of its own, since every client would refuse it if the maker's clock was the wrong one.

## Test
`TestASlowClockCutsNoNodeOff`, `TestAClockThatIsYearsFastCutsNoNodeOff`, `TestASlowClockTakesAPeersNewerCertificate` and `TestANodeStartsWithAClockThatIsYearsSlow`.
`TestCertificatesThatHaveAllReallyExpiredAreRefused` and `TestACallerChecksWhomItHasReached` show what is still refused.

## Cost
A node that judges so is behind by as much as its clock was slow when it loaded its certificate, and by any time for which its machine has since been suspended. It takes an expired certificate for that much longer.
A certificate that was dated ahead on purpose is good between nodes at once.
