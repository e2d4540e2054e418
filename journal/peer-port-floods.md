# Floods on the peer port

2027-01-04

- **Decision:** a new connection never waits for room. It evicts a handshake from the largest group of similar callers, and nodes mark their ClientHello so that they are a group apart.
- **The number:** 1,500 silent connections kept a peer out for all of a 30 s test. Against 4,000 that redial at once, it now connects in 0.33 s.
- **Price:** up to 1,024 sockets for strangers, and at most 1,000 handshakes a second. A flood that has `ca.crt` and the peer's own address still delays it by up to 26 s.

## The problem
At most 512 connections could be in their handshake, each for 2 s, and the rest waited in the kernel's backlog. So the backlog moved at
256 a second. Behind 1,000 others a peer waited 4 s, and it gives up after 2 s. Links that were up stayed up, so nothing showed
until a node restarted. The review of `0ee9350` found it.

## Why the earlier checks missed it
Each test of the port had one intruder, which talked and was refused. The bound on handshakes was there to protect memory, and
nobody asked who waits when it is reached. The simulator has no sockets.

## Options
These were judged on paper.

| Option | Why not |
| --- | --- |
| A larger bound, or a shorter time-out | It only changes the size of the flood that is needed |
| A limit for each address, or a list of the peers' addresses | A flood may share a peer's address: on one host, or behind NAT or a proxy |
| Evict the oldest | At 15,000 dials a second, 1,024 handshakes turn over in 70 ms. A peer that needs longer would lose every time. With a random victim, some attempt succeeds |
| A signed first packet | It would be a protocol of our own in front of TLS, and checking signatures is what a flood would then buy |

The mark is an ALPN name made from the hash of the authority's certificate, which a handshake does not reveal. It gives priority
and nothing else. A caller without it is still answered, more slowly, so a node with the wrong credentials still learns why it is refused.

## Relatives
- Each connection got a read buffer of 128 KiB before it had said a word. With eviction, that would be 2 GB of garbage a second. It now comes after authentication.
- TLS would buffer a ClientHello of 64 KiB and a certificate message of 256 KiB. A handshake may now read 32 KiB.
- A ClientHello costs its sender nothing and the node a key exchange and a signature, without limit. Answers are now rate-limited.

## Measured
The time until a new peer, 35 ms away, has delivered a frame on all three channels. The flood comes from the peer's address,
and redials as soon as it is closed: about 15,000 times a second with 4,000 connections. Three runs each, on a shared 32-core VM,
with the flood of `flood_test.go` less its pause. With no flood it takes 0.14 s.

| Each connection sends | 900 connections | 4,000 connections |
| --- | --- | --- |
| Nothing | 0.13 to 0.14 s | 0.32 to 0.33 s |
| A ClientHello | 0.13 to 0.14 s | 0.27 to 0.30 s |
| A ClientHello with the mark | 0.83 to 0.89 s | 4.7, 21.7 and 26.5 s |

The last figure is the cost of the rate limit: the peer has one chance in fifteen of a turn. Without the limit it would get in
sooner, but such a flood could then take every core, and with them the leases of a node whose links are all up.
