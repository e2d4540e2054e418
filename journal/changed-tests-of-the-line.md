# An independent check of the tests that changed after `f1015449`

The verdicts are model-labelled, by a model that wrote none of these changes. It compared each commit's tests, referee, audit, drills and scripts with their parent's, function by function, so a test that was added and later loosened shows too.
**Ran** means that the result was seen. All else was only read. [The check before this one](changed-tests.md).

- **No change was found to hide lost data or a wrong answer.**
- **Two hid a miss of time.** Each had lost its mark of a known issue in the commit that made it easier. Both are back, and expected to fail. A third was deleted with a mechanism that turned out to be needed.
- Only the lost lines of the ledger's model and of `model/` were skimmed. The drivers of the TypeScript and Java tests were not read.

| Test | Commit | What changed | Verdict |
| --- | --- | --- | --- |
| `TestAStarvedOwnerBesideAStarvedRegionStopsNoShard` | `ffcf0758` | 96 seeds became 12 | **Weaker, and hid a miss. Ran:** seeds 46, 57 and 83 stall for 10.2, 13.8 and 16.0 s. All 96 are back, under [the open bug](bugs/pairs-miss-the-limits.md) |
| `TestACostlySurgeLeavesALargeTokensWritesInTime` | `572826a3` | A capacity of 20,000 became 100,000 | **Weaker, and hid a miss. Ran:** at 20,000, 66% are in time, against 99%. It is back, under [the open bug](bugs/a-surge-begins-with-a-long-queue.md) |
| `.ci/known-misses` | `ab5c69cc` | Two cells joined, and one gained `no-end` | **Weaker.** Two of the three were then mended, in `6ca81355` and `86fb68ec`. The stall of `2+2+3/thin@north:south/dead@witness` stays, as an open bug |
| `TestAPairOfFaultsThatLeavesASlowMajorityStopsNoShard` | `843c9f93`, `de3b2e5d` | One cell replaced another, and then had to pass | Stricter, but the first cell was left out. **Ran:** it holds in 16 seeds, and is back |
| Credits' tests of a burst, a hiccup, a failover, a small node, a new token, and changes for a stopped shard | `572826a3` | Deleted, or given more capacity | **Were weaker. Ran:** the line carries the old workloads, within new limits on the longest wait. They are back |
| `TestAStreamThatKeepsToItsCreditsUsesTheLineAndIsSeldomRefused` | `628cadef` | It allowed about 35 times as many refusals | **Was weaker. Ran:** none is refused, and the old limit is back |
| `TestATokenKeepsItsUsualPartOfANodeInAnothersSurge` | `572826a3` | Deleted | **A weaker promise,** which the changelog declares. **Ran:** it needs 80% of the capacity, on one market. In the surge, 2% of its bets are now in time and 55% are held back, where 99% were in time. The new promise, an equal share, had no test with a token that needs more, and now has |
| `TestASurgeIsDecidedAtCapacityAndLeavesNoTrace`, the standing queues, `TestNoWriteThatIsTakenAtTheStartOfASurgeIsLate` | `572826a3` | A surge's own bets may wait, where they were refused at once | **A changed promise, still timed:** 1.5 s at 1.2 times capacity, 300 ms beyond the line, and a bound on every wait and on the draining |
| `TestAFloodLeavesTheOthersInTime` | `572826a3` | "Not refused" became "in time", from the flood's second second | Stricter from then on. **Ran:** with the old workload and its first second, none is refused, and 89 to 100% of the whole run's are in time. That is the same open bug |
| `floodAnOwner` | `572826a3` | 100,000 writes may be open, and not 40,000 | Weaker by design, since the line holds them. The other token keeps its 400 ms |
| `TestABacklogComesBackNoFasterThanItCanBeDecided` | `572826a3`, `9ae603b3` | Deleted with the growing pushback | **Its loss hid a bug, and this check first let it pass.** A funded burst then earned 200,000 refusals a second. That is mended, and `TestABacklogIsNotRefusedOverAndOverAgain` bounds them |
| The tests of habits, trips, batches' turns, shedding and rests | `572826a3` | Deleted with their mechanisms | Acceptable. Refusal before any turn, and its bound for each token, have tests |
| Credits' tests of stalls and long paths | `572826a3`, `dbea0fca`, `062a8725` | Ported with fewer seeds and shorter paths, and then put back | As strict, and they now limit the wait too. After a surge in which the path grew, that limit is 2 s more than the path |
| A surge's drill | `0e4bc5ea`, `64def870`, `fbf7200b` | Limits of its own replace 400 ms. One market's 90% and the bets before the surge were dropped, and put back | As strict as the new promise. The miss of the 90% is a known issue |
| `TestAFundedBetTakesTheLeastRoundTrips`, `TestABurstIsALoadThatHasNotLasted` | `cae823e0`, `cc868b6b`, `142fa9bd` | Loosened, and put back | As strict. A burst may last the 2 s longer for which it now lingers |
| `longLine` | `78972126`, `11ca3589` | A minute of tries became 24 | As strict: a try that fails takes over 2.5 s. One good burst was always enough |
| `TestReadingAheadLeavesASleeperWhatWakesIt` | `eb34720b` | New | **Ran:** it fails without its fix |
| `TestAJumpOfItsOwnClocksDatesNothingInTheFuture`, the storm's clocks | `fb06d0ff` | 36 pairs of jumps, and jumps of up to two hours | Stricter. **Ran:** it fails without its fix |
| The hand-over to a neighbour | `13a516bd` | No test changed | **Ran:** without it, seed 8 of the first row's test stalls for 19 s |
| `TestAFrozenOwnerOfAnotherShardDatesNoRejectionEarly` | `d71206d4`, `97687179` | New | **Ran:** it fails without its fix |
| Nine expected failures, and `test/pages` | `0c043928` | They are called limits of the fault model, and not open bugs | As strict: the same stories and symptoms, and each must still fail. The list of known issues is shorter by that alone |
| `TestNoOperatorIsAskedForWhileEveryoneCouldElect` | `afabfe13`, `774559df` | It went by one seed. The referee now counts a refused boot sooner, and seven stories replace it | The referee was wrong, and excuses only what the nodes must refuse. Three stories forbid the call. **Ran:** a node that takes any old disk for a replaced machine is caught at seed 44 |
| `TestADirectCallerHearsNothingUntilThePowerIsBack` | `b9ee978d`, `059f8b52` | Deleted with its connection | As strict: `TestAMachineThatIsOffGivesSilenceAndNoReset` has the reset and the dial. It has no case of a write |
| `TestAFileOfEntriesFromBeforeStopsGainsNoColumns` | `324d4f2e` | Renamed | Stricter: it has a second width |
| The tests of protocol 12, in boots, stops, halts, upgrades and `twice.pml` | `b012a845`, `1e0b1e32`, `2d841d90` | Deleted with the protocol | Acceptable. Its stored batches are replayed from recorded bytes, its release is upgraded with one stop, and `f1015449` node by node |
| The tests of a reopen that guesses its prefix | `1e0b1e32` | Deleted | A changed promise: a reopen must name its suspension, which is tested. The merges are still played |
| `sentAt`, the frozen sender, and a deadline's cost | `3c64108b`, `293d8e02` | Three tests became one, and the cost was raised and lowered | Stricter for answers. Still timed: a plain bet at its owner may pay one round trip, and any other none |
| `TestAShardAnswersWithin315MillisecondsOfLosingItsRegion` | `4c21023c` | It was 335 ms | Stricter |
| The referee, for bids and votes | `4c21023c`, `58b537ee`, `e5464130`, `6b9a1053`, `3c21fb07` | An early bid is not yet a word, and a replaced tail excuses a vote | It follows the new rules, with a new check for each. **Ran:** "Bid before sync" is caught at seed 82, and "Vote before sync" at 15 |
| The referee's two limits | `ea02762a` | A blind recovery, or an entry that is rotten everywhere, ends a seed without failing it | Weaker by design. Both are outside the promises, must be proved from the referee's own evidence, and are counted |
| The referee, for elections by everyone | `3d944b80` | None is demanded with an old disk that looks replaced | A weaker promise of time, which is stated. It ends a key's being decided twice |
| The referee, for limits | `f39ccc42`, `d1b38ca7`, `7cdb0c06` | A provisional debit may be dated early | As strict where it counts: its bet is accepted only in its true day |
| The referee, for opening entries and salvages | `bc924b86`, `30d85c8f` | Two narrow allowances | Acceptable. The first has a story that also shows a real loss to be seen |
| The referee and the audit, for reversals, limits and plain bets | `7d9fa74c`, `ce36eadb`, `713484e0`, `038f1bb0` | New rules | As strict. `test/promises` kept plain accounts by a setting, and since `15206b70` can do without |
| Five tests that went by seed | `380b117d`, `408a0db9` | Replaced by stories | Stricter: three were expected to fail |
| Seven scripts | `bd247b6d`, `019c02f5` | Either of two outcomes will do, and a count of bytes became one of bets | Acceptable. Each pair is an order or a race. `bid-waits-for-the-disk` no longer forbids an early bid, and still forbids the real one |
| `swap-needs-no-release`, `losses.table`, three stories' set-ups | `07e04cea`, `4c21023c`, `ffcf0758`, `4285f3bb`, `5ae89c69` | They wait for their events, or force them | As strict. What they demand is unchanged |
| A starved region's two tests, and a thin witness's | `77cc0603`, `750c6c65`, `c01147c1` | Marked as failing, and then mended | As strict, or stricter: the same limits, and no marks |
| Three expected failures and the failing stores | `fe21b723` | More seeds | Stricter for the product |
| `region-thin`, `loss-after-cut` | `befe0975`, `0d399e25` | New. They leave out a thin link's first 3 s, and the bets in flight at the loss | **Looser than "every bet within 400 ms".** `region-thin` says nothing of those 3 s |
| `big-day --funded` | `8ba5a760` | New, with 100 ms more for each limit | As its goal was set |
| The files of payments | `2ad29cf4`, `b8265e92` | Twelve tests of guessing went | A changed promise: a total and a batch are required. A file that is vouched for wrongly is a stated limit |
| The indexes of format 6 | `5dae05b6` | The audit's tests went | Stricter: no such index is taken into use, and an expected failure must now pass |
| `FuzzThinning` | `aab61577` | At most 2,000 failed reads | Acceptable. Without a bound one input outlasted the fuzzer's watchdog |
| `TestAnInterruptedLoadKeepsWhatItSent`, `stopsGoFirst`, the held-back feed | `83bc37a0`, `96a729f3`, `802cff91` | Races of the tests' own | As strict |
| `.ci/run` | `60d5d20f` | Lanes take whichever cores are free | As strict: every step still runs |
| The moves of types, slabs and packed records | `31d7a8ea`, `d3d45c3a`, `19a11a79`, `38f97b15`, `ab805684` | Names and fakes | Mechanical. Three cases that left their tables are tested elsewhere, and no planted bug has gone |
| `test/promises`: suspensions, debts, deposits and roles | `15206b70` | They follow suspensions that stand side by side, reversals, limits and the new roles | As strict. Each reopen still has one right answer, as docs/api.md gives it, and a new planted error tries that |
| `test/promises`: an operator's token, and a restart with no store | `15206b70`, `47b414d5` | `token revoke` must fail while a node has the hash. Bets replace `status` | Stricter: the token must be refused, and every market must take a bet |
| `test/promises`: `the-line-keeps-order` | `15206b70` | New. A bet may be passed by less than 400 ms | Looser than strict order, which holds only within the line |
| `test/promises`: midnights | `47b414d5` | The fault now spans midnight, and may freeze the clocks. No round goes without one | Stricter |
| `test/promises`: what `books check` must name | `4818c51a` | Not the rebuilt entry of a payout's reversal that survived | Acceptable. That entry undoes no request, and all that do must still be named |
| The rolling upgrade | `ef189a56` | It reads the protocol in force, and not any node's | Stricter |
| `TestANodeWhoseAddFailedChangesNoLinksState` | `a02df9ad`, `2d08b2bb` | Renamed, with a second case | Stricter |
| A test of a thin link at a relay | `442c8d95`, `06a0be78` | It came and went with a change that was taken back | Its miss is the listed stall above |
| `.ci/run` | `60686c01` | The matrix has a lane of its own | As strict |

## Tests that could fail by chance

All ran on two cores, beside other tests or the fuzzer. Only the audit's had the race detector.

`TestOneURLIsEnoughToFindEveryNode` failed 15 runs of 500. The test was right. `Warm` asked a contact point for both regions' routes at once, and the first answer closed that contact point,
and so ended the other question. `Warm` now asks again, and the test failed none of 600. `TestWarmLearnsBothRegionsRoutesThoughItsContactPointIsClosed` failed 19 runs of 20 without that.

`TestADebitThatIsStillOpenIsWaitedFor` failed in CI, and then in 7 runs of 633. Its fake nodes had no `/healthz`, so one slow answer made the SDK probe a node and give it up for good.
Each read then took 2 s, and the audit's 5 s ran out. The fakes now answer probes, and it failed none of 1,989.

Fifteen packages whose tests use goroutines and clocks then ran 6 to 100 times each, with `-short`, and none failed. `test/sdk` ran 40 times.

Go's fuzzer fails an input that takes 10 s. Each target got CI's number of inputs, but `FuzzThinning` only 7,490 of 20,000, while a patched fuzzer noted every input over 200 ms. None failed.

| Target | Its slowest input |
| --- | ---: |
| `FuzzThinning` | 1,528 ms |
| `FuzzScenario` | 292 ms |
| `FuzzFunds` | 251 ms |
| The other 41 | Under 200 ms |
