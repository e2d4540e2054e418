# A hostile review of funds

2027-01-05. A record, and no decision. Somebody who had not written the money's path attacked it with the source, from `5100887` on, and then planted bugs in it.

**No money was made, lost, doubled or overdrawn. Four defects were reproduced and mended. The tests caught 33 of 43 planted bugs at the first try.**

## What was found

### One stopped shard stopped the payouts of healthy ones, and took customers' money without bound
With one witness node, losing a region and one more node stops two thirds of the shards. Their last replicas still took funded bets, and had them debited. Nothing could
resolve those debits, and once 8,192 were open at an owner they had every place in its sweep. The mend gives each other shard a lane of the sweep, and sends
no new transfer to a shard that is behind (`core/shard/sweeper.go`). That retires the bound on all of an owner's open payouts, which one stopped shard could use up.

On `homeward dev --shards 3`, South and north-3 were killed for 30 s. One account bet 3,000 times a second on a stopped market. Another, in the same healthy shard, was paid out
100 times a second from a healthy market. These are single runs on a busy machine.

| | `5100887` | With the lanes of `58cae1b` |
| --- | --- | --- |
| Open debits after 30 s | 92,092, and growing | 15,335, the same since the tenth second |
| Healthy payouts that were answered, from the tenth second on | None | All |
| Open debits 3 s after the nodes were started | 67,060 | 252, which is usual for that load |

A shard is behind once 16 of its transfers are over 3 s old and still unanswered, so about 5 s of bets are debited first. Refusing to debit whenever the market has no owner
would take less. It was not built: a failover of the market would then add a round trip to every bet, and it does nothing for an owner that is alive and refuses bets.

### Three smaller ones
Each was reproduced by a test, and not on a cluster.

- Retries of payouts to a stopped shard filled a replica's lane for payouts, and kept out those of every other market there (`TestRetriesOfUncreditedPayoutsLeaveRoomForNewOnes`).
- Bets that waited for their accounts counted against the room for plain ones (`TestBetsThatWaitForTheirAccountsLeaveRoomForPlainOnes`).
- The SDK's `DepositAll` and `PayOutAll` paid a key that came twice once, and reported both as paid. The commands and the console already refused such a file
  (`TestBulkTransfersThatShareAKeyAreRefusedBeforeAnyIsSent`).

### What held
- An account that could pay for one bet sent 15,000 a second to a closed market, so that nearly all were parked and expired. No other bet on either of its shards was refused.
- With an account's shard stopped, 2,000 bets a second and 50,000 payouts for it left no other request on the same market undecided during the outage, and the books balanced
  afterwards. In the seconds after the nodes came back, 635 plain bets took over 3 s. The machine's load was then 130, and the cause was not found.
- Marks through restarts, recoveries and restores, freezes, roles, the gate on the protocol and the bounds on sums were only read. Nothing was found.

### Left as it is
- A credit is written even when its shard's disks are full, and the market's owner does not know that. So a long settlement can use up a disk's reserve. This was read, and not reproduced.
- No metric or status counted open transfers. Since `c828b25` a metric does.
- The first attempts of a large settlement hold a replica's lane for payouts for up to 2 s if their accounts' shard has stopped.

## Planted bugs
Each was planted alone, and met the short tests of the packages that it touched. Those in the core then met the scripts of funds and 500 seeds. No test of real processes was run.
The first round was written without looking at the mutants, and about seven turned out to be among them. The second was written afterwards, at `36c95af`, to avoid both.

| Round | Planted | Caught by a package's tests | By a script | By a seed | Missed |
| --- | ---: | ---: | ---: | ---: | ---: |
| First | 25 | 13 | 2 | 5 | 5 |
| Second | 18 | 6 | 6 | 1 | 5 |

| Missed | What it would do | Now caught by |
| --- | --- | --- |
| A new epoch's sweep numbers its calls from one | A late answer about one bet refunds another | `TestAnAnswerToAnEarlierEpochsSweepClosesNothing` |
| A backup's cut compares counts and not epochs | After a recovery, it keeps a bet without its debit | `TestANeedOfALaterEpochIsNotHiddenByOneThatWasGivenUp` |
| Inherited deposits are left out of the bound | A balance can overflow | `TestInheritedDepositsCountAgainstTheBoundOnMoney` |
| An answer's mark has the epoch of the entry before | In a restored log, the mark falls short of its record | `TestAnAnswersMarkReachesItsRecord` |
| A relayed answer's mark loses its epoch | Probably nothing, but no test sent a mark between nodes | `TestAnAnswerIsRelayedWhole` |
| A bet that has been paid for is shed from a queue that stands | Its money is held for 3 s | `TestABetThatHasBeenPaidForJoinsAQueueThatStands` |
| A frozen account's bet waits for open debits | It is undecided, where it should be rejected | `TestAFrozenAccountsBetDoesNotWaitForItsOpenDebits` |
| A funded-only market is written in an older format | An older build would call the log damaged. No test fixed the bytes of money records at all | `TestBatchFormat4IsFixed` |
| `PayOutAll` checks plain payouts against all of the escrow | It pays some, where it should pay none | `TestPayOutAllAfterACrashCountsOnlyWhatWasPaidAndFitsEachEscrow` |
| `PayOutAll`, run again, takes another amount for its own | It reports money as paid that was not | The same |

Eight of these bugs are now among the mutants, with two that undo the first mend. The ledger's naive model caught most of those in the ledger within seconds. The gaps were in what needs two rare things at once, and in the SDK's bulk calls.
