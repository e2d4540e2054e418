# The Go SDK learnt no node from one that was listed with its site

**Mended.** When that node died, every bet was in doubt, although the cluster was well.

## How it showed
An independent test of the SDKs cut a `cluster.json` down to one node, with TLS, and killed that node.

## Cause
A list that left a region out was taken as a wish to reach only those nodes. The audit relied on that, and the pages said that one URL is enough.

## Fix
Any client turns to a region's other nodes when none that it knows there answers. The audit asks for the old behaviour by name, with `KeepToListed`.

## Test
`TestWithTLSOneListedNodeIsEnough`.

## Cost
A program that listed one region in order to keep to it must now set that option.
