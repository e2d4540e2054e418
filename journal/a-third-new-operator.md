# A third new operator

A record, and no decision. It follows [the second trial](a-second-new-operator.md). This operator could also read the source, so the trial says less about whether the pages are clear than about whether they are true.

## What was tried

Every node was a process on one machine, from the tarball of `make release`, with at most 600 bets a second and none during a fault.

1. The README's first bet, and most commands of the pages on trading, settling and funds.
2. `init` and `found`; the loss of North; an emptied disk; a node that was added and one that was removed.
3. An archive in two folders, turned on in a running cluster, with eviction, `heads` and `verify`.
4. The loss of North and the witness; a salvage; the return of a node that it gave up; a restore from both stores.
5. The changelog's upgrade from `ccb1f64`, with a token, an export and a backup that carried on, and then a salvage.

All five passed at `22f11b03`. Some commits earlier, so did the fifth from each of the three older releases, and a salvage after every founding node had been replaced.
The package was only unpacked. systemd, containers, TLS on the client port and S3 were not tried.

## The stumbles

| Stumble | Mend |
| --- | --- |
| After a salvage and then a restore, `status` called bets safe "since the salvage", although the restore may have lost some of those. A test even expected that | It names the newest of either |
| `certificate renew`, away from its folder, said only `no such file or directory` | It names `--dir` |
| In the order of their page, the trading commands closed a market and then amended it, at a version that it had left | The page |
| The old `homeward backup` says `that is not a cursor` to an upgraded cluster. The changelog had no step for callers of `ReadLog` | The changelog |

The first was seen only because one cluster went through every task in turn.
