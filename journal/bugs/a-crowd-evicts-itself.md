# A crowd of valid callers evicted itself

**Mended.** Clients that came from a dead region got no answer. No record was lost or wrong.

## How it showed
4,900 callers opened a TLS connection to one node at once. In two runs of three, only about 1,000 were answered in 20 s.

## Cause
The anonymous pool holds about 2,400 handshakes, and evicts the oldest, which is the nearest to finishing. Those that got through met a second bound: a token could own only 1,900 connections in HTTP/2.

## Fix
Handshakes [wait their turn](../reconnect-storm.md), and connections have a budget of their own.

## Test
`TestACrowdOfSlowCallersIsServedThoughThePoolHoldsHalfOfThem` (`internal/server/gateway`), and on request `TestAStormOfConnectionsAfterARegionDies` (`test/e2e`).

## Cost
See that page.
