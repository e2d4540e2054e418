# The line held writes for longer than their proxy waited

**Mended.** HAProxy gives a call a second, and then sends it to the other region. The line holds a write for up to 2 s. So in an overload every call was answered to nobody, and sent twice.

## How it showed
In an independent test behind HAProxy, all 9,600 calls in the 12 s after a surge got a 504. That was seen once and not traced, so this cause is inferred.

## Cause
The proxies' time-outs were older than the line. A longer one is no cure, since that second is also how HAProxy finds a dead region.

## Fix
Both shipped proxies send `Homeward-Patience-Ms`. The line refuses such a write at once if its queue is, or has been, over half of that long.

The model showed two more faults on the way. A line that is cut so short never looked like a flood, so its shard kept a loan of 8,192 places. And overloaded shards with under 1,024 writes each did not count as borrowers, so each took the whole of the smaller loan.
At a capacity of 5,000 a second, that kept 1.5 s of work beyond the line.

## Test
`TestAWriteThatItsProxyWouldGiveUpOnIsRefusedAtOnce`, `TestAProxysPatienceReachesTheLine` and `TestTheProxiesTellTheNodesHowLongTheyWait`. No surge has been played through a real proxy.

## Cost
Behind HAProxy, refusals begin at half a second of line. A stream of the same token can keep a queue longer than that, and its single calls are then refused.
A write that is in the line when its shard slows down can still outlast the proxy, and so can those of [a surge's start](a-surge-begins-with-a-long-queue.md).
