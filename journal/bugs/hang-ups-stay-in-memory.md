# Connections that hung up stayed in memory

**Mended.** A caller with no token, four connections at a time, took a node past 3 GiB in 25 s.
The fix below has since gone, with the library that needed it: [the cost of a call](../cost-of-a-call.md).

## How it showed
Each connection began one request in HTTP/2, and hung up. It then held 42 KiB, or 60 with TLS, for five minutes. Nobody was charged for that, and no dropping freed it.

## Cause
When a connection ends, `x/net`'s HTTP/2 server stops its idle timer, and then closes the open streams. Closing the last one starts the timer again, and the timer holds the whole connection.

## Fix
That timer is off. `frames.go` notices an idle connection when a frame arrives, which the node's pings ensure every 30 s, and passes `net/http` a GOAWAY. So the close is still graceful, and there is no timer to leak.

## Test
`TestAConnectionThatHangsUpInMidRequestIsFreed` and `TestAnIdleConnectionIsClosedGracefullyAndABusyOneIsNot`, in `internal/server/gateway`.

## Cost
An idle HTTP/2 connection is closed after four and a half to five minutes, and not at five exactly.
