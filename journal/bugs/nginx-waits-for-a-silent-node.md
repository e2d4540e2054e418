# nginx sends calls to a node that has fallen silent

**Open.** Behind nginx no promise on time holds when a region is lost. Nothing is lost.

## How it showed
Our own pages admitted it. A call on a connection that nginx had kept open waits 3 s. A new stream on one waits until its client gives up.

## Cause
The free nginx has no probes, so only a call can find that a node is dead. And until a node has begun to answer, nginx times its silence only from the end of the request, which a stream does not reach.

## Fix
None. Use an SDK, or HAProxy.

| Attempt | Built | Result |
| --- | --- | --- |
| [Leave out the nodes that fail a call](nginx-keeps-calling-a-dead-region.md) | Yes | Kept. The first calls still wait |
| [Have nodes ping, and cut a stream after 3 s](a-stream-hangs-behind-nginx.md) | Yes | Kept. We hoped that it would cover new streams too, and the test shows that it does not |
| Give streams an upstream with no idle connections, so that each begins with a handshake | No | An operator would have to list every node twice, which we tried for another reason, and undid. Single calls would still wait |

## Test
`TestAStreamThatIsOpenedToASilentNodeBreaks`, which is expected to fail.

## Cost
A client behind nginx must time its own streams.
