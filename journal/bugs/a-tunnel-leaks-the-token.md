# With `--url` at a tunnel, the SDK gave its token to whatever listened on its own host

**Mended.** Commands also failed, and said that a good token had been revoked. It took a cluster without TLS.

## How it showed
A tester of the clients found it with real nodes, and a second cluster on the same ports of the client's host.

## Cause
Such a cluster's URLs are on loopback. [The rule against dialling them](old-cluster-file-no-failover.md) did not cover a client that has only contact points, or a node that joins.

## Fix
It covers both. A client behind a tunnel keeps to the contact points that it was given. [A stricter rule](a-survey-through-a-tunnel.md) has since replaced it.

## Test
`TestAClientWithOneURLBehindATunnelDialsOnlyThat`.

## Cost
Without TLS, a client that names a node by another URL than the node's own, such as `localhost`, does not learn of the others.
