# The SDK as a module of its own

2027-01-04. The modules stand. The transport and its hook in the SDK are [gone](stock-clients.md).

- **Decision:** `client` and `api` are Go modules of their own, and the transport for one JSON call a bet lives in `internal/lab/jsoncall`.
- **The number:** the example wallet has 20 modules in `go list -m all`, itself included, where it had 54. It builds with 7 besides our two.
- **Price:** a release needs the tags `api/vX.Y.Z` and `client/vX.Y.Z`. `./...` no longer covers everything, and `go install …@version` refuses the server's `replace` lines.

## The problem
The SDK compiled none of the server, and a test held it to that. But it shared the server's `go.mod`, so a wallet that used it took on the
server's version requirements for Raft, Pebble, PostgreSQL and Prometheus. It also carried an HTTP/1.1 pool, a worker pool and a hand-written
request that were tuned for `--protocol json`, which only the load uses.

## The modules
| Where the generated code could live | For | Against |
| --- | --- | --- |
| In the server's module | | The SDK would require the server again |
| Under `client/` | One tag, and `go get` works at any commit | The server would import its own API from the SDK, and every import path would change |
| `api/`, a module (chosen; etcd does the same) | No path changes. A program can take the schema without the SDK | Two tags, and two `replace` lines to use a checkout |

There is no `go.work`. It would hide a requirement that a module lacks. `make test` and `make lint` name the packages by
import path instead, and `make lint` also builds each of the two modules alone. The SDK's tests against real gateways are in `test/sdk`,
because a module's tests count among its requirements.

We tagged a scratch clone, ran `go get github.com/kestrel-odds/homeward/client` against it from an empty module, and built the example
wallet. That worked, and so did the `replace` lines in [the SDKs' page](../docs/sdks.md#go). Without tags, [both modules are fetched together](three-sdks.md#installs).

The SDK repeats three small things from the server: the hash that finds a market's shard, which a test compares with the server's, the choice of
TCP congestion control, and a sleep.

## The transport
The load must route, hedge and retry in the same way under both protocols, so the JSON transport could not simply become a client of its own.
The SDK has one hook for it, `Options.Transport`, with three methods. Its own unary calls, such as a suspension, now go through `net/http`
on a second HTTP/2 connection, so that they still never queue behind bets. `Options.Protocol`, `Options.MaxConnections` and `Warm`'s second argument are gone.

## Operators' commands
They imported the lab only to recognise the folder of `homeward dev`. That is now `internal/ops/devdir`. The commands share one package, so
`test/imports` checks each file's imports, and also that no operator's command uses a name that one of the lab's commands declares.
