# Commands took a load balancer for one of the nodes

**Mended.** With `--url` naming a proxy, `token revoke` could say "Every node refuses it" while a node that was cut off still served reads to that token. And `node restart --all` could wait until it gave up.

## How it showed
A tester of the clients found it, with `deploy/haproxy.cfg` and real nodes: in 3 revocations of 20, and 2 restarts of 5.

## Cause
The survey kept a contact point's address for whichever node had answered there. Later calls for that node went through the proxy to another, whose answer passed for its own.

## Fix
A node that was found at a contact point with no name is asked again at its listed address, and is called there if it answers.
Otherwise the contact point is kept, as for a tunnel. So the commands must still [reach the nodes](../../docs/load-balancer.md#haproxy), and not only the proxy.

## Test
`TestANodeThatWasFoundThroughAProxyIsAskedAtItsOwnAddress`. In the tester's case, none of 20 revocations was then wrong, and the restart ended.

## Cost
If `--url` is not a node's listed address, a survey takes one more round trip, or one more time-out if that address is silent.
