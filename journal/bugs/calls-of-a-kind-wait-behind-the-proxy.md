# Behind HAProxy, an unread answer can hold up other calls of its kind

**Open.** It is what remains of [a client that read slowly and stopped bets](a-slow-reader-stops-bets-behind-the-proxy.md). Nothing is lost, and clients that reach the nodes themselves, as the SDK does, are not affected.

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

A reload or a failover opens more than five streams a second. So can a stranger, and new streams then share. It cannot hold up a bet itself: that takes a token that may write. End the client that does not read, or reload the proxy.

## Cause
HAProxy 2.6 stops reading a connection to a node while one answer on it has filled its buffer. It cannot tell a token from a guess, so it cannot give every caller a connection without giving a stranger [as many handshakes as it likes](strangers-close-shared-connections.md).

## Fix
In part: streams and lists get connections of their own, up to five a second. We tried 50: on a busy machine, a stranger's flood then had nodes marked down in five runs of five, against none of four before. A connection for each `ReadMarket` would cost a handshake a call.

We did not build a table of the tokens that a node has accepted. It would learn of a token only from an answer, and the first call of a wallet or a feed reader is its stream. After a reload, all of those would share.
Such a table beside the rate would keep a stranger from making known tokens share. That is left to try, as is a later HAProxy.

## Test
`TestAnUnreadStreamOfBetsHoldsUpNoOtherWhenStreamsShareConnections` (`test/integration/haproxy`) is expected to fail.

## Cost
None.
