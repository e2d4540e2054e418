# A fifth check: a bet's later life, volumes and rebuilds

2027-01-08. This stands.

- **Decision:** cancels, releases, payouts and amendments get a case of their own in [the outside check](../test/promises), `later-lives`, with a model that decides every record again. It holds P91 to P110.
- **The number:** in nine runs that came to their end, with 3.7 million records and 112 rebuilt replicas, no answer was wrong. A build that gave back one penny too much was caught 1,030 times in one run.
- **Price:** two minutes a run, and a second load to keep up. It times nothing.

## Options
| Option | Built | Why not |
| --- | --- | --- |
| Add the new kinds to the main load | No | Its record derives every term from a bet's number, and a release depends on earlier requests. It would also change what every old seed plays |
| Check only the sums | No | An owner that rejects a good release, or forgets to free a cap, keeps every sum right |
| **A case with whole records, and a model from the pages** | Yes | |

The model was written from the pages and `proto/`, before its author had read the ledger's code. The pages put reasons in no order, so it allows any that is true.

## Can it fail?
`-plant` spoils a passing history once for each of 14 rules, and each caught its error. Three bugs were also built into the ledger's search for what is left of a bet:

| Bug | Result |
| --- | --- |
| One penny too much, on every market | All four full nodes stopped by themselves, with `malformed encoding`. The case then hung, and now ends at the first request that is never answered |
| The same, only on markets with no cap | `no-over-release` 1,030 times, `remaining-is-right`, `right-decision` and `restore-keeps-what-is-left` |
| Earlier releases are not found | `exactly-once` and six other rules. `homeward verify` named the keys too |

## What failed
Runs had two to four cores of a busy machine. At `e9c53f73`, 17 scenarios and four fresh seeds passed. At `6e8b6ecf`, ten plans ran with volumes of 32 or 64 KiB, and three failed:

| Run | Cause | Since |
| --- | --- | --- |
| `crash-points`, seed 699338857 | The known issue [a-repair-forgets-a-salvage](bugs/a-repair-forgets-a-salvage.md) | Not mended here |
| `recover-with-loss`: `given-up-disk-is-kept` | A node that was given up goes on packing and freeing segments, and the rule reads only segments. A copy of the check that decoded volumes too found every bet. So the disk is kept, but is not "untouched" | The rule is unchanged, and passed with the default size |
| Seed 297043366: the ledgers were not read in 30 s, so its answers went unchecked | Most likely the cost of old pages. Reading 305,000 records of 5,000 markets cost the nodes 12 µs a record from segments, 45 from volumes of 2 MiB, and 54 from those of 32 KiB, in one run each | The limit is unchanged. That run had two cores; with four, the same plan and build passed |

**The new case was itself wrong at first.** It demanded that a cluster mend itself if the others restarted within 0.6 s of a wiped node's start, and three runs failed so.
No owner had named that node in the shards that stopped, so it had no floor, and the promises then ask for `recover`. The case now runs that, in those episodes alone, if `status` asks.

## By hand
Each new request was tried as JSON, and most of them by command, from the Go SDK, and on gRPC streams under the roles `bets` and `funds`. The TypeScript and Java SDKs were not.
Of 30,000 releases that waited out a halt, exactly the 19,999 that fitted their bet were accepted, and cancels beside them waited at most 204 ms.

One bug came of it. A second `market amend --request-id X` failed, because it read the version that the first had raised. It now takes the version from the first record.

## Fault tests that changed since `de3b2197`
| Test | What it lost |
| --- | --- |
| The referee's rule for forgetting a log | Any entry without the replica excused it, even one from before it joined. Mended |
| `TestSeeds` | It did not require the new states of rebuilds. It now requires two. The third, that a rebuilding replica is elected, came up in none of seeds 1 to 400 |
| `TestAShardRestsBesideTwoWildClocks` | It no longer counted elections, which is mended. It also [passed without its fix](bugs/wild-clocks-move-a-shard.md#test) |
| The model tests of the old rule for load | Going by their names, five stories were not played against credits. Four now are. A backlog behind a slow disk is not |
| `TestRunsKeepTheirOldFormatUntilTheProtocolAllowsAnEpoch` | It no longer checks the format |
| `requireNoLedgerInARegion` | It excuses a whole node if any of its replicas has skipped or been freed. It should ask whether some shard has no whole copy |
