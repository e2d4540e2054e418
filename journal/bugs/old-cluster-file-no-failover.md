# An old cluster file hides a region's new nodes

**Mended.** A client whose `cluster.json` was older than South's nodes never tried South when North died.

## How it showed
South's nodes had been replaced, under new names or on new hosts. The program worked well through North until then.

## Cause
The SDK took every member that the file lacked to be left out on purpose, and knew nodes by name alone.

## Fix
When none of a region's nodes answers, it adds those that the last status named there. It also follows a name that moves to another URL while it runs.

At first it followed any URL. But a cluster without TLS has loopback URLs, so a client behind a tunnel then dialled its own host, and would have given its token to whatever
listened there. It now takes such a URL only from a node that it reached at that node's own URL. A client that is given only contact points, or that sees a node join, [took any until later](a-tunnel-leaks-the-token.md).

## Test
`TestAClientWithAnOldClusterFileFindsARegionsNewNodes`, `TestAClientBehindATunnelDoesNotDialThePlainURLsOfTheFarSide`.

## Cost
A node that a caller left out on purpose is used once its listed neighbours have all failed, and from then on. A caller that lists only one region, as the audit does to ask one node, still gets only what it listed.
