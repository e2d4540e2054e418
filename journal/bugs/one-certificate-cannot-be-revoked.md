# One certificate cannot be revoked

**A limit.** Nodes that lie are not covered. Whoever has a node's leaked key can pass for that node, even after `certificate renew`, until the authority is replaced.

## How it showed
Our own pages admitted it.

## Cause
A peer is judged by its authority, its dates and its name. The old certificate is as good as the new in all three.

## Fix
None but [replacing the authority](../../docs/security.md#replace-the-authority), which stops no bet. We built none of these:

| Option | Why not |
| --- | --- |
| Refuse a certificate that is older than the node's own | A renewal is copied to one host at a time, so the first node to get it would refuse all others |
| Refuse one that is older than the newest which that peer has shown | A node that restarts forgets. And one certificate from a fast clock would keep out every later, sound one |
| List revoked serial numbers in the registry | It needs a new command and a new kind of change. It also [misses the nodes that are empty or out of touch](../what-a-lone-node-can-know.md), and nodes trust each other wholly, so the authority would still have to go. Nor would it protect clients, to whom that key also passes for a node |

## Test
`TestACertificateThatWasReplacedIsRefused`, which is expected to fail. `TestDroppingAnAuthorityCutsOffWhoeverDependsOnIt` shows the cure.

## Cost
One leaked key takes three rounds of copying, and a new `ca.crt` for every client.
