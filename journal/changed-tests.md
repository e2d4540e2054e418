# An independent check of changed tests

Of `a070b162`, against `2920495c`. **Ran** means that the result was seen. All else was only read. No change was found to hide lost data or a wrong answer.

**Mended** marks what was made strict afterwards. The independent check has not seen those changes.

## Tests that changed

| Test | Verdict | Why, and what would put it back |
| --- | --- | --- |
| `promises/funds_steps.go` | Stricter | Customers now also try to withdraw too much, and balances are checked before the test repeats any receipt. **Mended:** `books resend` was run again after any failure, which hid a passing wrong refusal or a crash. It is now repeated only if it says that a call is undecided, or that shards are reconciling. None of 14 runs needed that |
| `promises/case_funds.go` | Stricter | The test no longer ends the halt itself. The command must, and every shard must then take a bet |
| `promises/rig.go` | As strict | The operator's token has moved to another file |
| `promises/funds_replay.go` | Stricter for stops, weaker by design for escrows | It replays every stop in force. A rebuilt payout or release may now take a funded escrow below zero, on purpose, and `books check` must name the market. **Mended:** docs/settling.md and P94 said "never goes below zero", and now give the exception |
| `e2e/upgrade_test.go` | As strict | Code was only moved |
| `e2e/model_test.go` | As strict | It follows the new rule for stops, still allows one reply only, and also checks whether other stops are left |
| `sim/sim_test.go` | Stricter, but eight pinned seeds were still weak | Each seed must hold, and so must the next ones until one reaches some events. Those events are too broad to be the story. **Ran:** nine of eleven had to search. `TestFailoversDoNotDoubleTheWaitToGoHome` and `TestTheWitnessStandsWhenTheRegionWithTheLongestLogCannot` passed with their fixes undone, and `TestAPathIsNotNarrowForAsLongAsItsNodeHasRun` played 189 seeds, in 97 s. **Mended:** those three are scripts. Each passes 64 dice, and fails all of eight without its fix. In the witness's, lost requests for votes replace the fast clock, with which the witness stopped counting on that node and stood at once. The wild clocks now get eight dice, as was asked. [The other eight](#the-last-pinned-seeds) are now set up by hand too |
| `sim/after_salvage_test.go` | Stricter | Three expected failures must now pass, one of them on three nodes. The cut volume is now rotten, since a sound one is kept, and the old set-up has a test of its own. The swap is a script that asserts its situation. Two new expected failures name open bugs |
| `sim/stores_test.go` | Stricter in one point, weaker in another | Given-up files are no longer deleted for the reader. But an entry may now be of a generation later than the receipts. **Ran:** without that allowance, seeds 4, 24 and 41 fail. It hides no bug: a restore now keeps such files on purpose, the bytes must match, and the last read must be of the present generation |
| `sim/disaster.go` | Stricter | `withhold` no longer wipes a disk that is old unawares |
| `sim/process.go` | As strict | Chores have their own dice, with the same delays. It notes boots for a new check, and a full disk for the referee's rule on a witness that skips. That note is never cleared, so the allowance outlasts the full disk |
| `TestTheLastReleaseIsUpgradedUnderLoadWithOneStop` | As strict | It is now `TestAnOlderReleaseIsUpgradedUnderLoadWithOneStop`, from the same commit. Either of two refusals will do, but the old program must still fail and set nothing aside. **Mended:** the follower asked for all kinds, so no plain one was taken through an upgrade. It now sets `AllKinds` only under a funded load |
| `upgrade/upgrade_test.go` | As strict | It gains a funded load, whose groundwork is audited too |
| `mustDeny` | As strict | The old check was wrong: a second attempt rightly leaves a bet in doubt. Any cause but a denial fails at once, each bet must now resolve as aborted, and one must be denied outright |
| `mustHoldTheLedger` | Stricter than at `2920495c` | It is an added check, and heads must come before the backup that is to reach them. The count of records stays, and is left out only in the new funded test |
| `examples_test.go` | Stricter | It uses the file that the real command writes |
| `TestBothProxiesMarkEveryWrite` | New, and as strict as first written | `Check` matches only `CheckMarkets`, which is no write |
| `TestAFileThatASpreadsheetHasSavedPaysNothingTwice` | Stricter | Two more files must be refused. The balance rises by just the two added payments |
| `TestCreateMarketsWithOtherRules` | As strict | The old one wanted a wrong answer: `already_exists`, when another market may have been created |
| `TestACallThatDidPartOfItsWorkIsInDoubt` | New, and as strict as first written | Its first case moved to `TestALongListWithAMistakeCreatesNoMarket`, which asks more. A late conflict took its place |
| `TestOneCommandPutsBackWhatASalvageLost` | New, and stricter than first written | It gained a refusal, whose wording then changed |
| The ledger's model | As strict | It follows the new rule exactly, and also compares the stops in force. It no longer plays protocol 12's rule for stops, which holds during an upgrade. Only fixed stories do |
| The audit, for stops | As strict, but looser than the model | A reopen must end the stop that it names, and leave the others. It takes the protocol from the records, so an owner that never began to keep stops apart would pass. **Mended:** `keepsStops` now requires a renewal to be of the same series. Only histories of the old format are excused the two new fields |
| `TestABlanketSuspensionNeverStandsForATradersOwn` | As strict | Its six cases are unchanged in `TestUnderProtocol12ABlanketSuspensionNeverStandsForATradersOwn`. Protocol 13 has `TestASuspensionStaysUntilThatVeryOneIsEnded`, and the model checks the list's mark |
| `TestAStandingQueueTakesOnlySuspensions` | **Weaker in its limit,** stricter in its order | A write is refused after a queue of 1.5 s, where it was 300 ms. That follows the product, and [its cost is recorded](bugs/a-burst-overruns-its-owner.md). The suspension must now come first. **Mended:** 300 ms is back, as an expected failure, and 1.5 s has a test of its own |
| `TestASurgeByOneTokenLeavesAnothersWritesInTimeOnASmallNode` | **Weaker: it passes because its model changed** | **Ran:** without `turnsEvery = 2`, 28,371 of 30,000 are in time, or 94.6%, against 99%. The model matches the real `fairQueue.nextOrOldest`, which has tests of its own, but this test never runs that. Where the queue is in order of arrival, as at a disk, the miss remains. **Mended:** the old form is back, as an expected failure, and turns have a test of their own |

## Tests that were known to be weak

| Item | Verdict | Why, and the smallest change |
| --- | --- | --- |
| `sawStart` | Acceptable, by the earlier review | |
| `checkAbort` | Acceptable, by that review | **Mended:** docs/funds.md now says that the 3 s count from the debit's decision |
| `attend` | As strict as was asked | **Mended:** `TestSeeds` counts the seeds in which it runs `found` again, and allows one in 50. None of the first 400 does |
| The lying store | Acceptable, by that review | |
| The test of eviction | Acceptable, by that review | A quiet replica now saves its commit index, so the test's comment is stale, and its extra bets may no longer be needed |
| `Confirm` | As strict as was asked | It passes on what the owner says |
| `detour-by-a-thin-witness` | **Still weak** | **Ran:** it fails dice 13 and 14 of 16. The bug is open, and has its expected failure. Only a fix puts it back |
| `TestARegionIsEmptiedAndReturnedOverALongPath` | Put back for its bug | `TestARegionReturnsOverALongPathInEverySeed` must now pass 48 seeds. The limit on stalls, and the other distances, still have one seed |
| Other stories of one seed | **Still weak** | Play the scripts with several `-dice` |
| The second ledger | Acceptable, by that review | The limit now has a page that says "Open" |
| `TestABacklogDoesNotSpendAFullWitness` | As strict as was asked | `TestAShardThatNeedsAFullWitnessAgainTakesASuspension` suspends the same shard's market, and must pass. The case of a region's outage is an expected failure |
| `recover`'s repeats | As strict as was asked | It wants just one repeat, and the advice |
| Old runs | As strict as was asked | It checks `run.version` again |
| The broken-chain backup | As strict | Unpacked backups keep all five exact checks. **Mended:** a packed one passed at any "is broken". Its message has other words than an unpacked one's, and must now name the right entry |
| Cursors, `upgrade`, `interruptions` | Acceptable, by that review | |
| Cut-short recoveries | Not settled | That review gave no verdict, and they were not matched one by one here. Their mechanism has gone. `found`, `salvage` and `restore` are now each killed at every step |
| Bets that were never sent | Acceptable, by that review | |
| The direct path | Acceptable, by that review | The refusal of other faults that it asked for is not built. Little rests on it: the relay's own route for clients heeds only a node's power |
| `later-lives` | Acceptable, by that review | |
| `TestOwnerDiesAfterCommitAndBeforeReply` | As strict, but its failure is still unexplained | That review gave no verdict. No check was loosened. `9a5b947c` closed a race in its set-up, and nothing shows whether that was the cause. Repeat it under the race detector, and keep the logs |
| `TestRepairsInARowKeepWhatTheFirstSetAside` | As strict | That review gave no verdict. It still fails if the first repair sets nothing aside, so the new set-up cannot make it pass idly. The cause of the 6 failures is inferred, not shown |

## The referee's allowances

Each was wider than its rule. With all three narrowed, 1,200 fresh seeds from 58050001 held. The independent check has not seen this section, or those below.

| Allowance | Now |
| --- | --- |
| `maySkipBacklog` | The leader must have needed the witness as it offered the skip. **Ran:** the referee stops an owner that offers it while the others are enough |
| `lookAtDisk` | Only a harmed disk may start from the plan beside its marks |
| The time that `status` gets | It starts again only while a fault holds up the node whose scrub or listing must find the flaw. A replica that is down or behind earns none |

## The last pinned seeds

All eight are in `found_by_seeds_test.go`, and check that they reach their events. Seven play eight dice, and one calls the referee directly.
**Ran:** six fail with every die once their fixes are undone. The mechanisms behind `TestAFailedRecoveryCostsNoReplicaItsVote` and `TestAGrantThatOnlyTheWitnessHasIsNoSecondLedger` have been replaced, so those have no fix to undo.
Two first drafts passed without their fixes: a lost vote then costs about 9 s, so its limit is 5 s and not 10, and the early stand-in needs the regions about 100 ms apart.

## Tests that failed by chance

All ran under the race detector, on cores that were busy with other tests.

| Test | Runs | Failures |
| --- | --- | --- |
| `TestOwnerDiesAfterCommitAndBeforeReply` | 220 | None, and no race. Its one failure stays unexplained |
| `TestRepairsInARowKeepWhatTheFirstSetAside` | 600 | None |
| `TestASenderIsNotHeldUpByAFullSocketAndLosesNothingToIt`, four to a core | 70 | 15 |
| The same, once mended | 320 | None |

That test was wrong. If its cut lasts for four heartbeats, the stream is rightly replaced, and its queue dropped. The test allowed for that, but looked for it in the log, which speaks only of the control channel.
The channel that it fills can be given up alone. It now watches that very stream, and a silence of the control channel excuses nothing.
