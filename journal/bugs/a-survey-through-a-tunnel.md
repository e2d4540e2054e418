# Through a tunnel, an operator's commands give the token to whatever listens on their own host

**Open.** It takes a cluster without TLS, `--url` at a tunnel, and another program on the cluster's ports of the operator's host. `status` also takes the other nodes for silent.

## How it showed
A tester of [the same fix in the SDK](a-tunnel-leaks-the-token.md) found it with real nodes. `status`, `token` and `region` each sent the admin token there.

## Cause
These commands ask every node, at the URL that the cluster lists. Without TLS that is on loopback, and nothing proves who listens there.

## Fix
None. The SDK's rule would leave `status` and `recover` with one node wherever it is named by another URL than its own, as by `localhost`, and they must see every node. Use TLS, or run them on the cluster's host.

## Test
`TestASurveyThroughATunnelGivesNoStrangerTheToken`, which is expected to fail.

## Cost
None.
