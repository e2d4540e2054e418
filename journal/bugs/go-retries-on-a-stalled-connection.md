# The Go SDK retried on a connection that had stalled

**Mended.** It held up reads and stops for 20 s or more, if a firewall forgot their connection and kept that of bets.

## How it showed
An independent test of the SDKs once saw three reads unanswered for 30 s. It left no script, so this cause is inferred. A test that stalls only the connections of reads shows such a wait.

## Cause
Health probes take the connection of bets. The others rely on pings, which gave up after 20 s, while an attempt times out after 10 and was sent the same way again.

## Fix
A ping is given 3 s, so a dead connection is closed after 8 s. TypeScript and Java took 7 already.

## Test
`TestAReadLeavesAStalledConnectionBeforeItsAttemptTimesOut`.

## Cost
A node that is silent for 8 s has to be dialled again.
