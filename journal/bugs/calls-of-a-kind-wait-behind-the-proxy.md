# Behind HAProxy, an unread answer held up other clients' calls of its kind

**Mended.** It is what remained of [a client that read slowly and stopped bets](a-slow-reader-stops-bets-behind-the-proxy.md). Nothing was lost, and clients that reach the nodes themselves, as the SDK does, were not affected.

## How it showed
We looked for it while mending that bug. With streams made to share connections, wallets that did not read their streams of `PlaceBets` left another with no answer. The rest of this table follows from the configuration.

| Left unread | Holds up | When |
| --- | --- | --- |
| A page of `ReadMarket` | Other pages. Each is sent to the other region after 5 s | Always |
| A large answer to `CreateMarkets` or `SetMarketStatuses` | Those calls, operators' changes, and streams of bets that share | Always |
| A stream of `PlaceBets` | The same | If it was opened among over five streams and lists in a second |
| The feed, the log, `ReadMarkets` or a list | Others of these that share | The same |
| `/metrics`, the console or reflection, with no token | These, `GetStatus` and gRPC health checks | Always |
| Any of these | A write holds up bets and writes, single ones too. The rest hold up each other | If they began while no node passed its probe |

A reload or a failover opens more than five streams a second. So can a stranger, and new streams then share. It cannot hold up a bet itself: that takes a token that may write.

## Cause
HAProxy 2.6 stops reading a connection to a node while one answer on it has filled its buffer. It cannot tell a token from a guess, so it cannot give every caller a connection without giving a stranger [as many handshakes as it likes](strangers-close-shared-connections.md).

## Fix
We had asked which *calls* may have a connection of their own, and rationed those. The right unit is the *client's connection*. With `http-reuse never`, HAProxy ties each connection to a node to the client connection that
caused it, and still sends all of that client's calls down it. A client can then hold up only itself. And a stranger pays the proxy a handshake for every few that he costs the nodes, so nothing needs rationing.
`option prefer-last-server` keeps his calls on one node. The four calls whose answers always fit the buffer still share, since a failover must not wait for handshakes.

That retires the table of rates, and leaves seven backends of ten. Three are one rule, and differ only in time-outs and in keeping a client's feed from holding up its own writes.

| Not built | Because |
| --- | --- |
| `http-reuse never` for bets too: four backends | A client in HTTP/1.1 would cost the nodes a handshake for each call in flight, just as a region dies |
| Pools kept apart by SNI, within one backend | HAProxy verifies the name that it sends, so every certificate would need a wildcard |
| Sharing for a `ReadMarket` with no limit | The proxy and the node could be made to read one body differently, and a page would then stop bets |
| A table of the tokens that a node has accepted | Two clients may have one token |

`use-server %[var(txn.home)]-...` chose no server in 2.6, silently, so the backend for pages has a line for each region.

## Test
`TestAnUnreadAnswerHoldsUpNoOtherClient` and `TestAnUnreadAnswerHoldsUpNoOtherClientOfLastResort` (`test/integration/haproxy`) leave each of five kinds of answer unread, and try six kinds of call beside it.
`TestAStrangerGetsFewConnectionsOfItsOwn` and `TestAStrangerBehindTheProxyBreaksNoStream` keep their bounds on a stranger's handshakes.

## Cost
A client's first page, stream or list on a connection waits two round trips for a handshake. One that opens a connection for each `ReadMarket` pays that every time, and so does the node.
Two streams of one kind on one client connection can now hold up each other, where the first five in a second had been alone. We did not measure a failover at the peak again. The path of single bets is unchanged.
