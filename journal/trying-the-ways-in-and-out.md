# Trying the ways in and out

HTTP/2, the poller, credits and the pushed feed were all new. This is an attempt to break them on real processes, at `d5ff25fe`.
It had three cores, which a CI run shared, so it says nothing about speed.

| What | How much | Result |
| --- | --- | --- |
| Node's HTTP/2 client: bodies in pieces, padded, compressed or cut short; trailers, resets, time-outs, windows of 37 bytes, dropped connections | 16,168 requests to a `-race` build, and 15,202 over TLS through faults | 19,136 records each matched their request. No race or hang. Goroutines, descriptors, charged memory and credits came back to where they began |
| Of those over TLS, the ones cut short or with a wrong token | 2,129 | None was recorded |
| curl over HTTP/2 against HTTP/1.1: each role on each single method, revoked tokens, odd JSON and headers | 67 pairs | The same status and body |
| Floods from h2load and Node, on a `-race` build | 6,000 and 20,000 calls at once | A suspension took 0.1 s. A second after the flood, none of 1,689 calls was refused |
| SIGTERM under load, with TLS from `init` and `serve` | 3 stops, 55,821 answers | The 165 calls without an answer were refused as streams, and none was recorded |
| Eight exports, with parts, a prefix and `ccb1f64`'s. Seven were killed every few seconds, while regions were killed, cut, paused and wiped | 40,910 records of 2,002 markets | Each had exactly the ledger's records, in order |
| `ccb1f64`'s `load` and `audit`, through those faults | 28,975 requests | The audit passed |

## What it found

**Trailers that crossed an early answer ended the connection,** with every other call on it. Node met that within 56 refused requests.
x/net's server does the same, so the fuzz test that compares the two could not see it. RFC 9113 (5.1) says to ignore them, and we now do.

**Four million accounts on one capped market grew a node by 534 and 537 MiB.** `ccb1f64` grew by 227. Their totals come to about 190 MiB,
and they are on Go's heap, which may grow to twice what is live. So a bound on the totals costs up to twice as much in resident memory.
With the bound halved to 256 MiB, the node grew by 389 MiB in one run. One market's table now holds 3 million accounts and not 6, and we did not time a market beyond that.

## What it did not try

Java's client, HAProxy, half-closed connections, and whether a record is shown before its release.
