# Behind HAProxy, an accepted bet was answered `unauthenticated`

**Mended.** A wallet that had sent the bet once took that for final, and freed a hold whose stake was in escrow.

## How it showed

A tester of the clients found it, with `deploy/haproxy.cfg` and real nodes. North was killed under load, and the wallet's token was revoked within a second.
In three runs, 38, 43 and 21 bets got `unauthenticated` for their only call, and were accepted in the ledger.

## Cause

The proxy sends a call again if it has had no answer. South rightly refused that second attempt, and the proxy passed the refusal on as if there had been no first.
The SDK reports doubt in this case. The proxy retries just as the SDK does, and lacked that rule.

## Fix

If a token is refused on any attempt but the first, the proxy answers 503. It knows the refusal by `WWW-Authenticate`, which nodes send in gRPC too.
They had left it out if a token was revoked while its call ran, and no longer do.
[The page for other load balancers](../../docs/load-balancer.md#what-any-load-balancer-must-do) has the rule. No other final answer needs it: a token's role never changes, and the same request is as invalid in both regions.
That missed [the retries of the client's own library](a-library-repeats-what-a-proxy-lost.md).

## Test

`TestASecondAttemptThatIsRefusedItsTokenLeavesTheBetUndecided`, in `test/integration/haproxy`, and `TestACallWhoseTokenIsRevokedUnderItIsRefusedLikeAnyOther`. The tester's case then had no such bet in two runs.

## Cost

During a failover, a caller with a bad token may be told to send its call again before it is told of the token. An operator must install the new configuration.
