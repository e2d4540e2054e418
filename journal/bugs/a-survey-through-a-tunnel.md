# Through a tunnel, an operator's commands gave the token to whatever listened on their own host

**Mended.** It took a cluster without TLS, `--url` at a tunnel, and another program on the cluster's ports of the operator's host.

## How it showed
A tester of [the same fix in the SDK](a-tunnel-leaks-the-token.md) found it with real nodes. `status`, `token` and `region` each sent the admin token there.

## Cause
These commands asked every node, at the URL that the cluster lists. Without TLS that is on loopback, and nothing proves who listens there.
The SDK's fix had a hole too: it believed such URLs if it had reached one node at the URL which that node gives itself. A tunnel with the same port at both ends passes that test.

## Fix
One rule, `Cluster.Trusts`, for the SDK, the commands and the audit: a token goes to a URL that was given, or to one with TLS. It replaces the SDK's test.
Asking one node to fetch the others' statuses would have kept `status --url` whole without TLS. It was not built: only `homeward dev` and clusters on one host lack TLS, and their `cluster.json` is at hand.

## Test
`TestASurveyThroughATunnelGivesNoStrangerTheToken` and `TestATunnelOnTheNodesOwnPortProvesNothingOfTheOthers`.

## Cost
Without TLS, `--url` reaches only the nodes that it names, and a running client does not learn of a node that is added. `status` says which nodes it did not ask.
