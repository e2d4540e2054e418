# A flood from a node's own address delays its return

**Open.** The node may need tens of seconds to reconnect. Links that are open go on.

## How it showed
Our own pages admitted it.

## Cause
Until a handshake ends, a peer knows only the caller's address, and whether it has the hint from `ca.crt`. A flood that has both is in the node's own group, from which handshakes are evicted.

## Fix
None. Run no client on a node's address, and open the peer port to the nodes alone.

| Option | Built | Verdict |
| --- | --- | --- |
| Evict from the largest group of like callers, and at random within it | Yes | Kept. It spares the node any other flood, and gives each of its tries a chance in this one |
| Make the hint from a secret that only nodes have | No | That is a new credential, to be issued, copied and rotated. A node of `2920495c` has none |

## Test
`TestAFloodWithTheHintFromAPeersOwnAddressSparesItsHandshake`, which is expected to fail. It shows the eviction, and does not time a return.

## Cost
A shard is short of a copy for longer.
