# What became of the bugs that were known at `2920495c`

A record, and no decision. It is for whoever tests next, so that no time goes on what is known. The numbers are those of the list of 121 bugs that was drawn up at that release.

## The list

| State | Bugs |
| --- | --- |
| Mended | K2 to K10, K14, K16 to K19, K21 to K23, K26, K27, K30, K32 to K34, K36, K42, K43, K46, K49 to K51, K67, K70, K74, K107, K109 to K111, K113, K114 |
| A likely cause was mended, and the first run was not repeated | K20, K44, K64, K99, K104 |
| Narrowed, and what is left is a known issue with its test | K1, K13, K29, K39, K41, K45, K47, K48, K54, K56, K58, K61, K65, K78, K97, K102, K112 |
| A known issue with its test, after an attempt or an argument that no fix exists | K11 and K94 (each with a model), K12, K24, K25, K28, K35, K53, K55, K57, K63, K66, K71 to K73, K76, K79 |
| A known issue with its test, and nothing was built | K52, K59, K60, K62 |
| A limit on the promises, argued to have no fix | K88, in [the limits of exactly-once](limits-of-exactly-once.md). K37, K38, K95 and K96, in [what a lone node can know](what-a-lone-node-can-know.md). K15, K100 and K101, in [three limits of storage](three-limits-of-storage.md). K89 to K93 and K103, in [limits on the promises](limits-on-the-promises.md). K98, in [reconciling](reconciling.md#why-a-loss-can-leave-a-debt). K31, since rot is known only once it has been read |
| Narrowed, with no test of what is left | K108, K115, K116 |
| Checked | K69: [slow, and not stuck](season.md) |
| Checks that are still owed | K105, K106, K118 to K121 |
| Not seen again in [hundreds of runs](changed-tests.md#tests-that-failed-by-chance), and unexplained | K117 |
| Speed or features, and left | K40, K68, K75, K77, K80 to K87 |

## What independent tests have found since

Each was shown on real processes, with a control. About half were found by reading a fix and trying to break it. Those that are mended have their pages in [bugs/](bugs/README.md),
and those that are open are in [the known issues](../docs/known-issues.md).

Three rules have been broken by every test that followed a fix to them, even after the first and the last were designed afresh:

- [Which boot of a peer is the newest](an-order-of-boots.md).
- Whether two names in files of payments may be one name that a spreadsheet respelt.
- What an upgraded node does while it cannot read all of its history.

## Leads

None of these has been traced, and most were seen once or only read.

- One run of CI failed among the long tests, and the name of the test was lost. Two races in the test of the upgrade have been mended since, and either could have been it.
- On four cores that also ran other tests, an owner changed in 4 of 56 floods.
- Soon after a new generation began, `verify` failed 8 times on sound stores. Twice it named a whole shard as what to give up.
- Under protocol 13, the model of stops in the load that was recorded at `2920495c` is out of date, and fails every seed.
- The planted bug that decides a parked request without finding its key again survived 1,500 seeds.
- One `found` among many clusters took over 180 s.
- With a volume lost under `2920495c`, `node restart --all` waits for over 200 s.
- After a wipe beside a hung store, a node said that its store lacked a volume which it had. That passed.
- `audit` could not read a long evicted market from a slow S3 store.
- Thin links raise `HomewardClockDisputed` for a moment, with right clocks. An owner that does not answer fails `status`, and may raise no alarm.
- At 300 ms in 1+1+1, `node restart` leaves shards away from home for over two minutes.
- With only the first `cluster.json`, a salvage's advice to set `HOMEWARD_TOKEN` fails beside empty nodes.
- TypeScript's reads, but for `readFeed`, take misspelt fields.
- By the code, a witness that has skipped a backlog can stall a safe majority, if it has the longest log that is left. With a budget of 1 MiB, one took the backlog instead of skipping it in 6 of 9 runs.
- A stray machine that its peers can reach supersedes the running one. Three machines of one name cut each other off. A late heartbeat of a dead boot may displace a node that has gone back to `2920495c`.
- A torn append to `replaced.jsonl` would spoil the next line.
- One owner's trust in an operator's token outranks another's doubt.
- `books resend` took a blanket suspension under a reused key for the listed one.
- A rejection that a salvage lost is named, but its retry is decided afresh. Reconciling could abort its key.
- `recover` says that bets are safe just before it refuses old disks.

## Tests that an independent check found weaker

| Test | How |
| --- | --- |
| `TestWhileARunWaitsToBeRebuiltOnlyItsBadPagesFail` | Later keys that sort onto a bad page may now be undecided, which is the cost of a fix |
| `TestThreeReplicasMatchAModel` | A delayed reopen may name an older stop, and it models no merged stops |
| `reconcile.pml` | It no longer asserts directly that the first epoch has no debt |
| The outside check of a given-up disk | It watches for 3 s, with no restart |
| `TestAnUntouchedFile…` | `7.1` beside a paid `7.12` is now refused |
| The referee's `checkDropped` | It excuses dropping any other boot's frames, which is wider than the rule |
| `TestNoFloodOfWritesShutsOutAnotherToken` | One round in five must have no change of owner and no refused bet. The others need only get every stop through |
| `twins_test.go` | It lets the replacement restart |
