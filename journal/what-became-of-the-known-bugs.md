# What became of the bugs that were known at `2920495c`

A record, and no decision. It is for whoever tests next, so that no time goes on what is known. The numbers are those of the list of 121 bugs that was drawn up at that release.

## The list

| State | Bugs |
| --- | --- |
| Mended | K2 to K10, K14, K16 to K18, K21, K23, K26, K27, K30, K34, K36, K42, K43, K46, K51, K67, K70, K98, K107, K109 to K111, K113, K114 |
| A known issue with its test, after an attempt or an argument that no fix exists | K11 and K94 (each with a model), K12, K24, K28, K35, K53, K78 |
| Argued to have no fix, with no test | K13, K25 and K88, in [the limits of exactly-once](limits-of-exactly-once.md), which names two narrowings that are not built. K37, K38, K95 and K96, in [what a lone node can know](what-a-lone-node-can-know.md) |
| Narrowed, and a known issue with its test | K32, K61 |
| Narrowed, with no test of what is left | K39 (one certificate cannot be revoked), K45 (a burst still leaves bets undecided), K48, K102, K108, K115 |
| Only the pages changed | K15, K97 |
| Not attempted, and a known issue with its test | K1, K29, K33, K47, K54 to K59, K62, K63, K74 |
| Attempted in vain | K79, in [places and turns](places-and-turns.md) |
| Not attempted | K19, K20, K22, K31, K41, K44, K49, K50, K52, K60, K64 to K66, K69, K71 to K73, K76, K89 to K93, K99 to K101, K103 to K106, K112, K116 to K121 |
| Speed or features, and left | K40, K68, K75, K77, K80 to K87 |

## What independent tests have found since

Each was shown on real processes, with a control. About half were found by reading a fix and trying to break it. Those that are mended have their pages in [bugs/](bugs/README.md),
and those that are open are in [the known issues](../docs/known-issues.md).

Three rules have been broken by every test that followed a fix to them. They want a simpler design, and not another patch:

- Which boots of a peer a node remembers as replaced.
- Whether two names in files of payments may be one name that a spreadsheet respelt.
- What an upgraded node does while it cannot read all of its history.

## Leads

None of these has been repeated.

- One run of CI failed among the long tests, and the name of the test was lost. It did not recur in 12 runs of `test/e2e`, nor in 13 of the other long packages but the simulator's. CI's output now ends with what failed.
- Behind nginx, on starved cores, the Java and TypeScript SDKs left 38 to 63% of requests in doubt for 30 s after a fault. Go and HAProxy left none.
- With both stores away, under a funded load, `books check` once said that money had not arrived. It passed at rest.
- The simulator's test of harried reconciling fails its seed 65, which CI does not play. The referee seems to forget the first of two salvages.
- One `found` among many clusters took over 180 s.
- A halt that races its own end may answer `already_exists` after it has recorded. An owner that missed the rise to protocol 13 may overwrite a stop.
- An abandoned salvage's receipts make `recover` refuse sound disks. `status` can advise a `recover` that a node with a lost registry refuses.
- If `cluster.operator-token` is missing as a salvage ends, the old admin token is saved as the operator's.
- A salvage or a repair may cut a log below the entry for which an old index was kept. With a volume lost under `2920495c`, `node restart --all` waits for over 200 s.
- `suspend --prefix` suspends nothing while any shard cannot be listed, and says so. A void with `--timeout 4s` took 16 s to give up.
- A cluster whose backups have never succeeded raises no alert about them. A halt pages nobody.
- Java's `read` refuses `CheckRestart` as a write.

## Tests that an independent check found weaker

| Test | How |
| --- | --- |
| `TestWhileARunWaitsToBeRebuiltOnlyItsBadPagesFail` | Later keys that sort onto a bad page may now be undecided, which is the cost of a fix |
| `TestThreeReplicasMatchAModel` | A delayed reopen may name an older stop, and it models no merged stops |
| `twice.pml` | By default its flood of restarts forgets nothing, which hides a known issue |
| `reconcile.pml` | It no longer asserts directly that the first epoch has no debt |
| The outside check of a given-up disk | It asks that the disk keeps every entry, where the promise was that it is untouched |
