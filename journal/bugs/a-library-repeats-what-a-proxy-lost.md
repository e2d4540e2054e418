# Behind HAProxy, an accepted bet was answered `unauthenticated` by way of a hidden retry

**Mended.** A wallet that had sent the bet once took that for final, although the bet was in the ledger.

## How it showed
A tester of the clients found it, with `deploy/haproxy.cfg`, real nodes and a stock gRPC client. The token was revoked, and 0.1 s later every node was killed and started. It showed in 6 rounds of 12.

## Cause
If a node's connection breaks under a call, HAProxy may reset the client's stream with `REFUSED_STREAM`, which says that the call was not taken. The client's library sends it again, unseen.
To the proxy that is a first attempt, so [its rule for second ones](a-proxys-retry-is-refused.md) did not apply. We found no setting that stops that reset.

## Fix
For two minutes after a node first sees a revocation, its refusals of tokens carry `Homeward-Lately-Revoked`. A node that starts counts from then. The proxy answers 503 to a write that is so refused.

## Test
`TestAWriteThatIsRefusedJustAfterARevocationIsUndecided`, in `test/integration/haproxy`.

## Cost
Behind the proxy, a write with any bad token is told to try again for those two minutes, and for as long as revocations keep coming. Reads, streams and calls straight to a node are told at once. An operator must install the new configuration.
