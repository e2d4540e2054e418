# A stranger could close a connection that tokens shared

**Mended.** Behind the shipped HAProxy, a caller with no token broke the wallets' streams.

## How it showed
It opened streams of reflection through the proxy, at 1 MiB each, until the anonymous pool was full. 4 of a wallet's 12 streams broke.

## Cause
The pool evicted whole connections, without asking whether a token owned them, and the proxy put everybody on the same few. A token that was out of room closed its connection in the same way.

## Fix
On an HTTP/2 connection that another token uses, only the offending streams are reset. One of those tokens is charged until the reset has been sent, so a client that does not read gains nothing.
The proxy also passes on some requests that a node finds malformed, and 32 of those ended a connection. If a token has calls on it, it now gets a GOAWAY, and they run to their end. They still wait 2 s meanwhile.
We tried `http-reuse never` for streams as well. A stranger then cost the nodes so many handshakes that the proxy marked them down, and cut every stream.

## Test
`TestStrangersCannotCloseAConnectionThatATokenUses`, `TestMalformedRequestsDoNotBreakATokensCallsOnTheirConnection` and `TestATokenThatIsOutOfRoomCannotCloseAConnectionThatAnotherUses` (`internal/server/gateway`), and `TestAStrangerBehindTheProxyBreaksNoStream` (`test/integration/haproxy`).
That one runs the shipped configuration. It also fails if the stranger has a probe dropped, or if strangers get connections of their own to the nodes.

On a busy machine it used to fail before the stranger had begun. HAProxy starts with each node one late probe from being down, and its first probes compete with its own start. So it marked all six down at once, and cut
the streams that had been opened. For a while the test did without `on-marked-down`. It now opens its streams once every node has passed a probe.

## Cost
None.
