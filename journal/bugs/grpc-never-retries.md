# gRPC's own retries never happened

**Mended.** A stock client with a retry policy failed half of its bets beside a region that was cut off. No record was lost or wrong.

## How it showed
Python, with `UNAVAILABLE` as a code to retry, failed 5 bets of 10. With a stock server in the place of the refusing node it failed none.

## Cause
Connect sends an error as headers and then trailers. By gRFC A6 a library commits to an attempt when it sees headers. Our tests had asked only which code came back.

## Fix
We read gRPC's specifications, and wrote the tests from them.

| Found | Now |
| --- | --- |
| No Trailers-Only | An error before any message is one frame |
| The hint was only in `RetryInfo`, which libraries do not read | `grpc-retry-pushback-ms` too |
| Once retries work, a library can hide an attempt that was accepted behind an `UNAUTHENTICATED` | `grpc-previous-rpc-attempts` counts as a proxy's `Homeward-May-Be-Repeated` does |
| An unknown method got a page with 404 | `UNIMPLEMENTED` |
| A watch of an unknown service ended | `SERVICE_UNKNOWN` |
| Every answer named gzip, and none used it | None names it |
| Our advice on keepalive left Python's limit of two pings | [A page](../../docs/stock-clients.md#grpc) whose code is run as it stands |
| nginx, and a library that is given several addresses, check one name | Every certificate has `homeward.internal` |

net/http sends Trailers-Only if a handler returns without flushing. We did not use that, since the frame then waits for a deaf client after its charge has been released. It does the same within a flush if the
method is HEAD, so the gateway changes the method at the last moment. A test reads the frames, and fails if a new Go behaves otherwise.

The name of gzip cost a while. With `healthCheckConfig`, Debian's Python (1.51.1) died of a segmentation fault. We blamed TLS, and then the library, but a stock server did not kill it. One that was told to compress did.

A message that is too large stays `INVALID_ARGUMENT`, against gRPC's table of codes. `RESOURCE_EXHAUSTED` would have every policy send it five times.

## Test
`TestAnErrorBeforeAnyMessageIsTrailersOnly`, `TestAStockClientRetriesWhenItIsToldTo` and `TestARetryWhoseTokenWasRevokedIsUndecided` (`internal/server/gateway`), and all of `test/integration/grpc` and `test/integration/nginx`.

## Cost
A client that already had a retry policy now retries. Certificates must be renewed before the shared name can be used. No release of Python's library but Debian's was tried.
