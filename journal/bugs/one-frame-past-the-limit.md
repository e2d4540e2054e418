# One malformed frame switched off the count of requests

**Mended.** With no token, one malformed frame for the highest stream let forbidden requests take a node past 3 GiB.

## How it showed
After a malformed HEADERS frame for stream 2^31-1, a connection could hold 8,192 requests that HTTP/2 forbids, uncharged, where the limit is 32.

## Cause
`frames.go` took a HEADERS frame for a request only if its stream was the highest so far. But `net/http` does not count a stream whose headers are malformed, and went on to accept 1, 3 and 5.

## Fix
A HEADERS frame is counted unless its very stream has been counted already, which makes it trailers. Trailers take a turn of the quota, and a request that announces any is charged 128 KiB for them.
Counting every HEADERS frame would be simpler, but 32 requests with trailers would then end a connection, which a proxy may share.

## Test
`TestForbiddenRequestsHoldNothingAfterAMalformedOne`, with TLS and without, and `TestTrailersAreChargedWhileTheirRequestLasts`, in `internal/server/gateway`.

## Cost
None for a client that sends no trailers.
