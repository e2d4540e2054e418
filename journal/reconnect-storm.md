# A storm of connections

2027-01-08. This stands.

- **Decision:** a new TLS connection waits, at a sixth of its usual cost, until its handshake has a core and its address has a place. Tokens' connections have a budget apart from their calls.
- **The number:** of 20,000 connections, the 10,000 that moved at once were all answered in 2.5 to 3.3 s, and none was broken. Those that stayed had a p99 of 109 to 214 ms in the worst second. Before, thousands were broken in every run.
- **Price:** clients may hold 2.1 GiB more of a node's memory. A flood of ClientHellos can keep out callers at its own address.

## The problem
[A crowd of valid callers evicted itself](bugs/a-crowd-evicts-itself.md). The pool for callers with no token assumes that a good one leaves within a round trip or two. A machine with thousands of handshakes in hand takes a second over each.

## The options
| Option | Built | Why, or why not |
| --- | --- | --- |
| A larger pool | No | It moves the collapse, and strangers could then grow a node by over 512 MiB |
| Evict at random, or the newest | No | Each eviction is still a valid caller whose connection breaks |
| Stop accepting while the pool is full | No | Idle strangers would keep a health check in the kernel's backlog for seconds |
| Wait cheaply for a whole ClientHello, and then for one of 512 places, newest first | Yes | The storm passed, but see the second row below |
| 512 places for each address | Yes | Better, but under a flood that the cores could not keep up with, a probe was still buried |
| **That, and addresses take turns at the cores** | Yes | |

Each was tried against 14,000 strangers that send a ClientHello and stall, 3,000 a second, at a node on three cores. The table has the slowest of 25 health checks on new connections, from one run each.

| | Flood from | Slowest check |
| --- | --- | --- |
| `ccb1f64` | The checks' address | 0.32 s |
| One set of places | The checks' address | Two gave up after 3 s, which was most of the flood |
| Places for each address | One other; twenty others | 1.8 s; two gave up |
| Addresses take turns | One other; twenty others | 0.04 s; 0.09 s |

We had chosen newest first for the sake of health checks. That is right after a storm, and wrong during a flood: whoever is not served at once never is. It stays within an address, where it keeps the node from working for callers who have given up.
We did not mend the second row for a flood at the checks' own address. Whatever lets stalled callers through faster also lets a slow crowd through, into a pool that cannot hold it.

14,000 silent strangers grew a node by 93 MiB, which is about the 6 KiB that each is charged.

## The runs
    HOMEWARD_STORM=20000 go test ./test/e2e -run Storm -v

Three nodes a region, 35 ms apart, and each with `GOMAXPROCS=4`. Those that stay place 2,000 bets a second. All of it ran on 16 cores of 32 that other work was using too, so the load average is given. Each pair is HTTP/1.1, and then HTTP/2.

| Build | Load | Slowest that moved, s | Stayed: p99 of the worst second, ms | Broken |
| --- | --- | --- | --- | --- |
| `ccb1f64` | 53 | 3.6, 3.6 | 243, 230 | 4,020 |
| | 86 | 3.3, 5.6 | 364, 446 | 5,698 |
| | 91 | 5.0, 6.1 | 399, 537 | 9,352 |
| One set of places | 49 | 2.6, 3.8 | 170, 167 | 0 |
| | 73 | 3.8, 3.6 | 176, **328** | 0 |
| | 85 | 3.8, 3.9 | 245, 171 | 0 |
| Addresses take turns | 57 | 2.8, 3.3 | 109, 214 | 0 |
| | 63 | 2.5, 3.1 | 113, 194 | 0 |
| | 98 | 4.9, **6.5** | 148, **449** | 0 |
| | 116 | **5.6, 7.3** | **289, 950** | 0 |
| | 136 | **5.4, 5.9** | **297, 326** | 0 |
| `4f2bb79e`, on 32 cores | Idle | 2.6, 2.7 | 98, 111 | 0 |
| | Idle | 2.7, 2.8 | 100, 128 | 0 |
| | Idle | 2.7, 2.9 | 114, 130 | 0 |

Bold misses the limits of 5 s and 250 ms. In the runs at 57 and 63, the process that played the movers spent 9 to 10 s of CPU on its four cores, so it set the time, and not the nodes.
Our first run left every process its default of 16 threads, and those that stayed had 965 ms: half of the cores, for each of three nodes on one machine, is all of them.

We did not measure the separate budget by itself. By arithmetic, the old one and the pool together held 3,200 connections of HTTP/2 for one token, and each node here ends with 6,667.

## Decide again if
- health checks must share an address with strangers, as behind NAT;
- a node has more than 15,000 connections of HTTP/2 from one token.
