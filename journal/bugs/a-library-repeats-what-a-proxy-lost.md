# Behind HAProxy, an accepted bet was answered `unauthenticated` by way of a hidden retry

**Mended.** A wallet that had sent the bet once took that for final, although the bet was in the ledger.

## How it showed
A tester of the clients found it, with `deploy/haproxy.cfg`, real nodes and a stock gRPC client. The token was revoked, and 0.1 s later every node was killed and started. It showed in 6 rounds of 12.

## Cause
If a node's connection breaks under a call, HAProxy may reset the client's stream with `REFUSED_STREAM`, which says that the call was not taken. The client's library sends it again, unseen.
To the proxy that is a first attempt, so [its rule for second ones](a-proxys-retry-is-refused.md) did not apply. We found no setting that stops that reset.

## Fix
The proxy marks every write with `Homeward-May-Be-Repeated`. For two minutes after a node first sees a revocation, it answers such a write `unavailable` if its token is bad. A node that starts counts from then.

At first the node marked its refusal, and the proxy turned that into a 503. That left out streams of bets, and a second tester showed that grpc-go repeats those too.
Nor could it have covered them: HAProxy 2.6 skipped its rules for most responses that came while the request was still open.

## Test
`TestAWriteThatIsRefusedJustAfterARevocationIsUndecided`, in `test/integration/haproxy`.

## Cost
Behind the proxy, a write with any bad token is told to try again for those two minutes, and for as long as revocations keep coming. Reads, and calls straight to a node are told at once. An operator must install the new configuration.
