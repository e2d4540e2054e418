# Behind HAProxy

2027-01-05. This stands.

- **Decision:** HAProxy reads the market from each call and sends it to that market's home. After a second of silence it tries the other region, once, and it bounds how many such calls are in flight.
- **The number:** with the peak as JSON calls, the markets that stayed had a p99 of 232, 227 and 248 ms in the worst second after North's loss. Spread evenly over the ready nodes, it was 14 s.
- **Price:** calls for the markets that move wait about 1.4 s, and not the SDK's 0.4. It took six nodes a region, and the margin is thin.

## The problem
Our pages said only that a load balancer should ask `/readyz`. A review that followed them saw half of all calls take over 400 ms for ten seconds after a region died (their figure). A dead machine sends no reset, so
until the probes gave up, half of the calls for *every* market went into the silence.

## The runs
All on rented VMs of 8 cores, with 35 and 50 ms added outside Homeward, packets of 1,500 bytes, TLS and HTTP/2 on both sides of HAProxy 2.6.12, and a fresh cluster each time. Eight machines sent the peak through four proxies.
The client knew only the proxies, so it could not fail over by itself. There was no storm of retries. After 9 s North was cut off from everything.

    homeward load --cluster proxies.json --protocol json --part I/8 --skip-create --duration 22s
    homeward audit --cluster cluster.json --without north *.history

*Staying* is the p99 of South's markets in the worst second of the ten after the loss, with the second slid in steps of 0.2 s. *Before* is of all bets. Each row adds to the one above.

| Nodes a region | Configuration | p99 before, ms | Staying, ms | p99.9 of all, in those 10 s |
| --- | --- | --- | --- | --- |
| 3 | By home, and the other region after **300 ms** | 278 | Never recovered: 517,000 of 1.3 million bets unanswered | |
| 3 | After 1 s instead, and probes that fail open | 177 | 17,600, but every bet was answered | 21 s |
| 6 | The same | 312, 469 | 602, 1,171 | 1.6 s, 3.9 s |
| 6 | `maxconn` towards the other region | 259, 329, 285 | 576, 329, 285 | 1.5 s |
| 6 | **Four threads and not eight, and `http-no-delay`** | 159, 146, 166 | **232, 227, 248** | 1.3 to 1.4 s |
| 6 | *For comparison:* round robin over the ready nodes, with HAProxy's default probes | 493 | 14,300 | 14 s |

The last five runs were of `058d1ff`, and the others of commits up to 45 minutes older. The three-node runs had 4-core load machines, which were saturated too. We audited four runs, from South alone. The third with `maxconn`, and the second and third in bold,
passed. The very first had nothing wrong but its unanswered bets. A still earlier try, with too few load machines, failed before any fault.

**These machines were poor.** In each run where we looked, three to five of the 25 lost more than a core to their host. We replaced two after the first pair of six-node runs, and others took their place. Their traffic passes through tunnels, and on a proxy
the tunnel was using most of a core. That may be why fewer threads, and so fewer and fuller connections, helped so much. We changed that and `http-no-delay` together, and do not know which did it. In the first second of one run in bold, before any fault, the staying markets had 268 ms.

## What we got wrong
**A short time-out looked right.** The SDK hedges after 120 ms, so we had HAProxy try the other region after 300. But a hedge keeps its first attempt, and HAProxy abandons it. Once the failover's backlog made every call wait 300 ms,
all were abandoned and sent twice. The probes then timed out too, and marked South down. It stayed so until the load ended. A time-out must be well above any backlog that the cluster could work off, and probes must not be able to remove the last nodes.

**`tcp-ut` should have told a dead machine from a busy one,** since a busy node's kernel still acknowledges. First HAProxy 2.6 ignored it in `default-server`. Then, set to 200 ms on each server, it aborted no connection on the proxy that we looked at, and calls still waited their full second.
We do not know why. It was in the configuration for the later runs, and is not in the one that we ship.

**`observe layer7`** seemed not to count a time-out that is retried: the nodes were marked down only by their probes.

**Without `proto h2`** HAProxy opened 36,000 connections to the nodes in 18 s, against 43 with it, and the cluster answered almost nothing. That was one run each, at a quarter of the peak, on a busy machine.

## Decide again if
- moving markets must meet 400 ms behind a proxy. That needs one that can hedge, such as Envoy;
- a call becomes as cheap as a bet on a stream, so that three nodes a region would do.
