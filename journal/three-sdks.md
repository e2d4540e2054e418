# Three SDKs, and one set of scenarios

2027-01-08. This stands, but for TypeScript's 32 steps in a turn: see [what replaced them](steady-sdks.md). Both SDKs have since gained [entrances and speed](fast-sdks.md).

- **Decision:** TypeScript and Java get SDKs of their own, on Connect and grpc-java. They hedge, retry and batch, and leave Go's routing by shard and its windows out.
  One Go test drives all three through a small program each.
- **The number:** at 2,000 bets a second with 400 ms of patience, the loss of a region put no bet in doubt. The example's stock client had aborted 71 of 1,200.
- **Price:** one algorithm is written three times, and Java's TLS does not go through gRPC's own.

## The problem
Only Go's SDK got a bet through a region's loss in time. A client that waits on a dead node until its patience ends then resolves the bet, and so aborts one that the other region
would have taken at once. The current figures are on [the page](../docs/performance.md#the-sdks). Every run here shared its machine with other work, at load averages of 20 to 120 on 32 cores.

## What they keep of the Go SDK
| Kept | Left out, and why |
| --- | --- |
| One attempt in each region, and a hedge after 120 ms | The entrance for each shard. It needs xxh3, and saves a hop inside a region |
| Health, from a status twice a second and from the silence of calls | Probes every 20 ms. Bets pay one hedge until a node has been silent for 120 ms, which the limits allow |
| Doubt after a denied retry; the token goes only to a given URL or over TLS | Windows for each shard, and the budget of retries. Nodes push back, back-off doubles, and calls in flight are bounded |
| A feed that moves on after 3 s of silence | Methods written by hand. `write` and `read` take any method that the schema marks as idempotent, so new ones need no change |

## A call for each bet was the wrong guess
We began with unary calls, since thin was the aim and 2,000 a second seemed little. That version of the TypeScript SDK is `68c10d9c`. It met the limits in its first run, with a p99 of 183 ms.
In the next two, on a busier machine, it never reached the fault: a resolve from the third second was still in doubt a minute later.

Connect costs about 0.4 ms of CPU and 50 KB for each call, so the client was near its limit. Once behind, it sent its whole backlog in one turn of the event loop. Timers then fired before any answer was read: every call was
hedged, every status timed out, every connection was dropped, and the backlog was sent again. A burst of bets from one process on one core shows it, and what each change gains by itself:

| | 3,000 bets | 30,000 bets, with 25 s of patience | Memory |
| --- | --- | --- | --- |
| Unary calls | 6.1 s, and each sent twice | None answered, in 90,000 attempts | Over 2 GB |
| At most 32 steps in a turn of the event loop | 2.7 s | 15.0 s, and 0.6% more attempts than bets | 260 MB |
| That, and bets on a `PlaceBets` stream | 0.7 s | 2.9 s | 270 MB |

We thought of a window of open attempts instead, and did not build it: the calls of one stopped shard would fill it, and hold up every other market. The scarce thing was the event loop, so that is what is rationed.
The stream alone also passes the scenario's 20,000 bets. The pacer stays for reads and other calls, which are still unary.

Java met the limits with unary calls on 16 cores, at 174 to 178 ms. With the cluster and a cold JVM on three cores, it fell 10 s behind. **A stream by itself changed nothing there.** The cause was threads: the SDK completed futures
on a pool that grew with its backlog, and the driver took a thread for each resolve. With neither, it fell 4 s behind, with 7 s of CPU gone to the JIT compiler. That still misses the limits, though every answer was right.
TypeScript meets them on the same three cores. Java keeps the stream, since it spares the nodes, and so that the three behave alike.

With `-loss cut`, where North still answers its clients, one run each put no bet in doubt either. The p99 of the first second was 189 ms for TypeScript, 193 for Java and 247 for Go.

## Java from Debian's packages
| Option | |
| --- | --- |
| **grpc-java 1.41 on Netty** (built) | Debian builds Netty without ALPN, so gRPC's TLS throws as it starts. Only the scenario with TLS showed that |
| The same, with Debian's `netty-tcnative` (tried) | Netty does not find its library, which Debian names differently |
| **The same, with the JDK's TLS engine below a plaintext channel** (chosen) | Public APIs alone. Requests say `:scheme: http`, which a node ignores. We must turn on the check of the host's name ourselves, so a scenario tests it |
| The JDK's `HttpClient`, or OkHttp 3.13 (not built) | We would write the framing. The first cannot drop a connection in Java 17, and the second takes a thread for each call |

The build is protoc and javac under make. Java's options are added to a copy of the schema: in `proto/` they would rename the classes of programs that generate their own.
Debian's Checkstyle is 8.36, which is older than records and switch expressions, so the source has neither.

## The scenarios
Real clusters serve for answers, doubt, discovery, a region's loss and a backlog. Hedges, pushback, a denied retry and strangers use stand-in nodes, since a real one cannot be made to do those on cue.
None asserts speed: the one for pushback counts attempts, and a slow machine makes fewer. We planted bugs in the new SDKs, and the scenarios caught these: no hedge, no pushback, a denied retry taken as final,
a token sent to a learnt plain URL, and no check of the host's name. With no pacer, 20,000 reads went unanswered for two minutes, though that run had a low priority too.

## Installs
`go get` of `client` failed because it required `api v0.1.0`, which has no tag. Naming a commit of `api` beside it could not help, since that counts as older than v0.1.0.

| Option | |
| --- | --- |
| **Require the lowest version there is, and fetch both modules in one command** | Chosen. It works at any commit. `go get` of `client` alone still fails until there are tags |
| `go mod edit -exclude` or `-replace` first | Both worked when tried, but stay in the user's `go.mod` |
| Require a real commit of `api` | It would be stale after every change to the schema |
| One module for everything | `go install …@latest` would work, but [the SDK would bring the server's requirements](sdk-module.md) |

So the program installs by `git clone` and `go install`. A test takes these commands and the three examples from the pages, and runs them against a local repository with no tag.

131 of a release's 288 links were dead. Nearly all led to this journal, so a release now includes it. Links to source code are rewritten to the repository at the release's commit.

## Kubernetes
The image has no shell, so a pod cannot work out its paths. Ordinals from 1 make a pod's name its node's. A mount's path cannot depend on the pod, and one with `subPathExpr` would not follow a renewed certificate.
So each pod mounts its volume under each of its site's names, and all of that site's credentials. The price is that a pod can read its neighbours' keys. The gain is that `init`'s configuration needs no edit.
No cluster has run the manifests: a test decodes them into Kubernetes' Go types, which checks names and types but not the API server's other rules, and runs the pods as processes.

## Decide again if
- somebody needs the peak from one TypeScript or Java process: entrances and windows would come next;
- the SDKs are published, or Debian's Netty gains ALPN;
- a fourth language is wanted, which may make a sidecar cheaper than a fourth copy.
