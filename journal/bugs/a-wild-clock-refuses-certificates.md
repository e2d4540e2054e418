# A wall clock outside the certificates' dates cuts its node off

**Open.** In the cases that remain, the node refuses a peer or does not start, and is as good as dead until its clock is set right. After one more fault, bets without a deadline stop too. Nothing is lost.

## How it showed
A tester of the core found it with real nodes. South's clock was put back by 40 days, and the witness restarted. When North then died, no bet was taken. `status` blamed the links.

## Cause
A handshake judges a certificate's dates by the node's own wall clock. Certificates are good from 30 days before they are made, for two years.

## Fix
In part. While its wall clock is outside its own certificate's dates, a node judges by the time at which it loaded that, plus what the monotonic clock has counted since. So a clock may jump by years either way, and certificates that have really expired are still refused. This mends the tester's cases.

The first fix judged only a slow clock, by the making of the node's own certificate. We then thought that a fast one could not be told from an expiry, and had overlooked the monotonic clock.

Two cases remain:

- A clock that is within the dates of the node's own certificate, and over 30 days earlier than the making of a peer's, or past the end of it. The monotonic clock cannot settle that, since the jump may have been a correction.
- A node does not start while its clock is outside its own certificate's dates. It says so.

## Test
`TestASlowClockCutsNoNodeOff`, `TestAClockThatIsYearsFastCutsNoNodeOff` and `TestCertificatesThatHaveAllReallyExpiredAreRefused` pass. `TestASlowClockTakesAPeersNewerCertificate` is expected to fail.

## Cost
A node that judges so is behind by as much as its clock was slow when it loaded its certificate, and by any time for which its machine has since been suspended. It takes an expired certificate for that much longer.
