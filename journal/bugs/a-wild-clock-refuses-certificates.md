# A wall clock outside the certificates' dates cuts its node off

**Open.** At its next reconnection the node refuses its peers, and is as good as dead until its clock is set right. After one more fault, bets without a deadline stop too. Nothing is lost.

## How it showed
A tester of the core found it with real nodes. South's clock was put back by 40 days, and the witness restarted. When North then died, no bet was taken. `status` blamed the links.

## Cause
A handshake judges a certificate's dates by the node's own wall clock. Certificates are good from 30 days before they are made, for two years.

## Fix
In part. A clock that is earlier than the node's own certificate is certainly wrong, so the node then judges by the time at which that was made. This mends the tester's cases.

Three remain:

- A clock that is past the certificates' end. To the node that is the same as a peer whose certificate has really expired, which it must refuse.
- A clock that is over 30 days earlier than the making of a peer's certificate, if that is newer than the node's own.
- A node does not start while its clock is outside its own certificate's dates. It says so.

## Test
`TestASlowClockCutsNoNodeOff` passes. `TestAClockThatIsYearsFastCutsNoNodeOff` is expected to fail.

## Cost
A node with such a slow clock takes a certificate that has expired since its own was made. So did one that was under 30 days slow.
